# A ROLLBACK TO that failed used up an id

Found by a model in a recorded history, where a timeout had failed the `ROLLBACK TO`.

**How it showed.** A batch that ended in `COMMIT` failed inside a savepoint. The next began with a `ROLLBACK TO` that failed too, and had a write. The transaction after that committed under another id than its client predicted, and the predicted one read `aborted`.

**Cause.** After a skipped `COMMIT`, statements count as later transactions. Only a `ROLLBACK TO` that succeeded took that back.

**Fix.** Ids follow from what was sent, so any `ROLLBACK TO` takes it back, also one that is skipped. The exception is one that follows a later `BEGIN`: that is a pipelined transaction with savepoints of its own.

**Test.** `TestARollbackToThatFailsStaysInItsTransaction` in `test/session`.

# Inside a savepoint, a statement ran on after its timeout

**Found by** a model testing the core.

**How it showed.** The client got 57014, and the statement went on running and taking locks until `ROLLBACK TO` came.

**Cause.** A failure that a savepoint may undo left the calls on branches alone. Only the rollback cancelled them.

**Fix.** They are cancelled 100 ms after the failure. A cancel at once could hit the `SAVEPOINT` that travels ahead of the statement, and the branch could then not be rewound.

**Cost.** None. A part that has already succeeded on another shard still keeps its rows until the rollback, where PostgreSQL frees them at the error.

**Test.** `TestAFailedStatementIsStoppedBeforeItsSavepointIsReturnedTo` in `gateway/txn/attempt`.

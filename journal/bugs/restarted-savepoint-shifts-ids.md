# A failed ROLLBACK TO used up a second id

Found by a model checking recorded histories.

**How it showed.** In the extended protocol, `ROLLBACK TO` got 40001 after a conflict. The statements behind it were counted as a further transaction, so a pipeline's next commit read `aborted`.

**Cause.** A failed `Execute` is counted by its portal's statement, and `ROLLBACK TO` had dropped its own portal before it failed.

**Fix.** An `Execute` that fails and has lost its portal leaves its meaning under that name, whichever statement it was.

**Cost.** None.

**Test.** `TestARestartedSavepointUsesNoID` in `test/session`.

# A failed ROLLBACK TO used up a second id

Found by a model checking recorded histories.

**How it showed.** In the extended protocol, `ROLLBACK TO` got 40001 after a conflict. The statements behind it were counted as a further transaction, so a pipeline's next commit read `aborted`.

**Cause.** A failed `Execute` is counted by its portal's statement, and `ROLLBACK TO` had dropped its own portal before it failed.

**Fix.** An `Execute` that fails and has lost its portal leaves its meaning under that name, whichever statement it was.

A replay that could not repeat its replies had a like fault. It jumped to the message at which its client was waiting, and did not count a `COMMIT` on the way, so the transactions behind that used too few ids. It now counts what it passes. The test for that found a third fault: replies that differed only at a `Sync` ended the session with XX000, and now give 40001 like any others.

**Cost.** None.

**Tests.** `TestARestartedSavepointUsesNoID` and `TestAnAbandonedReplayCountsTheRestOfItsBatch` in `test/session`.

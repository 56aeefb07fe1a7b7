# A statement got 57014 that nobody had asked for

**Found by** a model that saw it once under load, and another that read the code for a cause.

**How it showed.** "canceling statement due to user request", with no cancel request and no timeout. Idle cursors were the first guess, and were wrong: a cursor's rows have left, so it is never parked.

**Cause.** A statement that meets a lock is interrupted, undone and parked, unless it has sent rows. Rows that waited in the outbox did not count. They left a moment later, the statement could not be undone any more, and the interruption became its answer. It takes an inspection that ends between those two moments. This was shown on the core alone, so it is not certain that it is what was seen.

**Fix.** Such a statement is not parked, and waits on its backend like one that has sent rows.

**Cost.** None.

**Test.** `TestAStatementWhoseRowsWaitInTheOutboxIsNotParked` in `internal/shard/core`.

# A pool's next transaction waited for the row that the last one had lost

**Found by** a model testing the fix of [reruns with new ids](reruns-with-new-ids-storm.md). No release has it.

**How it showed.** After a 40001, a `SELECT` of a free row got 55P03, or hung on a frozen shard that it did not need.

**Cause.** Any transaction with the same first text passed for the rerun.

**Fix.** With other keys, only a row that has been lost twice running is queued for, and `lock_timeout` ends that wait without an error. A transaction that follows two such losses can still wait for that row's shard without needing it.

**Test.** `TestRerunQueuesFirstForTheRowThatItLost` in `internal/gateway/txn/attempt`.

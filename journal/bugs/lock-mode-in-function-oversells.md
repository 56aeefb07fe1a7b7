# One mode of LOCK in a function escaped the lock rule

**Found by** a model checking a recorded history, by reading.

**How it showed.** A function takes `SHARE UPDATE EXCLUSIVE`, counts and inserts. A transaction with an older snapshot counted too few, and sold a seat twice.

**Cause.** `noteLock` passed over that mode, since it keeps no writer out. But it excludes itself, so it has earlier holders.

**Fix.** The exception is deleted. Every mode above `ROW EXCLUSIVE` counts as a lock on the table. Those below conflict only with modes that do count.

**Cost.** Code that runs `ANALYZE` is now a holder too.

**Test.** `TestEveryTableLockThatExcludesItselfFollowsTheLockRuleInCode` in `test/transactions`.

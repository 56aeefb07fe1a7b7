# A `STABLE` function missed the holder of the lock that it waited for

Found by a model following up the journal.

**How it showed.** At `READ COMMITTED`, a buyer that had written on the shard waited for the seller's `LOCK`, found the closed sale open, and committed an uncounted order.

**Cause.** An open branch takes its own snapshots, which were trusted to follow the wait. That holds only for tables that the statement names. See [the earlier verdict](read-behind-lock-misses-holder.md).

**Fix.** A lone query with code that has missed such a locker is run again. It has written nothing, so that needs no savepoint, and gives no 40001. A write that calls such a function still answers as PostgreSQL does with a kept plan.

**Cost.** A second run after such a wait.

**Test.** `TestFunctionBehindALockAnswersAsPostgresCan` in `test/transactions`, which no longer accepts the stale answer from a query.

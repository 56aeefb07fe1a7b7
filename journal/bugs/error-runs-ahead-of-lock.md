# A pipeline's insert failed before the lock ahead of it was granted

The simulation found it in 1 of 50,000 schedules, with no fault involved. A real cluster then showed it every time.

**How it showed.** At `REPEATABLE READ`, a pipeline takes a lock on one shard and inserts a key on another. The lock's holder deletes that key and commits. PostgreSQL inserts the row. Sluice gave 23505.

**Cause.** Inserts and keyed writes do not wait for the locks before them, since they keep their rows and so stay right at any later time. That holds only if they succeed.

**Fix.** The attempt restarts if such a statement fails, and an earlier lock in its wave had a holder that committed after the snapshot. Before a transaction has a snapshot, no shard tells of holders, so there a statement that only locks ends its wave.

**Cost.** No round trip, except for a lock in the middle of a first pipeline of writes. An error that the holder had nothing to do with also becomes a restart, and comes again in the next attempt.

**Plain inserts** go together at `READ COMMITTED` too, and before the snapshot. One failed in the same way while an earlier one waited for its own key's deleter. With no snapshot to go by, a shard tells of a holder that committed after the request's clock. That clock can lag, so a deletion just before the batch may also turn an error into one restart.

**Tests.** `early_error_test.go` in `test/transactions`. Their first form passed without the fix: statements go out together only in a pipeline, and only once they have been described.

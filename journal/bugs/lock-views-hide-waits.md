# The views of locks said that nobody waits

**How it showed.** One session waited for another's row. `pg_locks`, `pg_blocking_pids` and `pg_stat_activity` showed no wait, and three tests of the job queue River failed.

**Cause.** They described shard 0's backends. The wait was in a node's queue, or on another shard, and a session's pid named no backend.

**Fix.** They [describe the cluster](../views-of-locks.md).

**Test.** `TestViewsShowEachKindOfWait` and `TestRolesSeeAndSignalOnlyWhatIsTheirs` in `test/monitoring`.

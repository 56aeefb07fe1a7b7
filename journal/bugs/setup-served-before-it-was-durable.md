# A new shard served before its setup was durable

**How it showed.** `TestSortsTogetherLeaveTheReserve` failed once on a busy machine. It kills a new cluster's three members. Afterwards a session's second DDL got `role "pg_dropped_role" does not exist`.

**Cause.** A primary sets up its database while its barrier waits for a standby. If the barrier ended first, nothing waited for the setup's commit. The gateway read that catalog, and a standby that lacked it became the primary. That one repeated the setup, with other OIDs and the same version. No confirmed write was lost, since any such write makes all earlier WAL durable.

**Fix.** The primary waits until all its WAL is durable once more, after the setup. If it has logged nothing since the barrier, that costs one local query.

**Test.** `TestAShardsSetupOutlivesItsFirstPrimary` in `test/failover`. It cannot choose which of the two ends first, and failed in 1 of 3 runs without the fix.

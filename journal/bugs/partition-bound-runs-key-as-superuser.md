# Describing a partition ran its key's code as the superuser

Found by two upgrade tests in the gate. It was in no release.

**How it showed.** A function in a partition key's expression logged that it ran as `postgres`, during an upgrade and a restore. Any DDL that described the partition could do the same.

**Cause.** Upserts into partitions need each one's condition, so the description called `pg_get_partition_constraintdef`. That loads the parent's key, and PostgreSQL folds the key's constant calls as it does so, under the caller's role.

**Fix.** A partition by an expression has no such condition, and `ON CONFLICT` on its global keys is refused.

**Test.** `TestCodeInEveryPlaceRunsOnlyAsItsOwner` in `test/upgrade`.

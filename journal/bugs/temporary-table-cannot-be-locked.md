# LOCK of a temporary table gave 42P01

**Found by** a model testing the fixes for temporary tables.

**How it showed.** `LOCK staging` said that the table does not exist.

**Cause.** `ACCESS EXCLUSIVE` goes to every shard, and only shard 0 has the table. In other modes its name was unknown to the catalog, so the lock counted as one on all tables.

**Fix.** The other tables of the statement are locked first, as ever. The temporary ones follow on shard 0, and claim nothing, since they have no other holders.

**Test.** `TestLockOfATemporaryTable` in `test/schema`.

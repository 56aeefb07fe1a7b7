# Writes went into the reserve, and a deletion could not end

**Found by** a model testing full disks. The batch and `EXPLAIN` were found while fixing it.

**How it showed.** On spent disks, `lo_put`, `WITH d AS (DELETE ...) UPDATE`, `EXPLAIN ANALYZE INSERT` and an `INSERT` sent together with a `DELETE` all succeeded. A `DELETE` of 180 MB, with 40 MB free on each member, moved the primary in circles until it got 40001.

**Cause.** The shard goes by a statement's words, and knew too few. It also spared a whole Request for one deletion. And a deletion's WAL took the primary below 32 MiB, so it handed over to a standby with hardly more, where the retry did the same.

**Fix.** Those forms count as adding. Beside a deletion, only calls and the steps of DDL are spared. A nearly full primary stays while both standbys are spent too.

**Cost.** A `DELETE` can get 53100 if an insert was sent with it.

**Later.** A user's function that wrote only large objects was not refused, since it writes no table. The planner now tells the shard of those too, and of notifications, which are stored as rows. Deletions are now [stopped by what they take](audited-delete-fills-disks.md).

**Tests.** `TestSpentDisksTakeOnlyWhatFreesThem`, `TestNoHandoverAmongSpentDisks`.

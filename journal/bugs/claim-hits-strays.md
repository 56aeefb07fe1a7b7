# Writes during a split's deletion hit both halves

**Found by** a model testing splits.

**How it showed.** While the halves deleted each other's rows, a job queue's claim returned each job twice, and `UPDATE ... SET n = nextval(...)` counted rows twice. The updated stale copies moved to pages that the deletion had passed, and stayed as duplicate primary keys.

**Cause.** The shard let any `Blind` statement pass. That flag says that no snapshot decides the result, which is true of a step over gathered rows, and says nothing of where rows are. The deletion trusted this, and made one pass.

**Fix.** The shard passes only what the gateway has marked `Sifted`, or what is proved to search no table. Steps over gathered rows are now filtered like any scan. The deletion ends with a pass over each whole table, repeated until it finds nothing, so a wrong mark can no longer leave rows for good.

The shard used to pass keyed statements by itself, which also covered a transaction that outlived the split with strays in its snapshot. The gateway now marks the statements of such a transaction too.

**A sibling.** `WHERE id IN (a, b)` was filtered only if the two ranges were neighbours. After a second split, a snapshot from during the first has strays of a range that is no longer the next, and the test counted 4 rows for 2 keys. Any statement with keys of several shards is now filtered.

**On the way.** The first run of the new tests hung in `SET lock_timeout`: the gateway's own check of a setting was not marked, and waited for the deletion.

**Cost.** A statement with stored code and keys of several shards waits for the deletion. The deletion scans the remaining half once more, which was not timed.

**Tests.** In `test/split`: `TestAClaimKeepsAwayFromStrays`, `TestAnUpdateThatNeedsShardZeroKeepsAwayFromStrays`, `TestTheDeletionGoesOnUntilItFindsNoStray` and `TestAnOldSnapshotShowsNoStraysOfAnEarlierSplit`. All failed first.

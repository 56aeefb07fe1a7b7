# An unfinished concurrent build left an index that no catalog showed

Found by a model comparing migrations with PostgreSQL, and by another trying faults that other systems' users have reported.

## How it showed

After a gateway died in a build, `CREATE UNIQUE INDEX IF NOT EXISTS` succeeded, but one shard kept the unfinished index and accepted duplicates. A timed-out `REINDEX CONCURRENTLY`, a split during a failed build, and a restore to a point within one each left a hidden unique index, which rejected rows or dropped those of `ON CONFLICT DO NOTHING`.

## Cause

Shard 0 built last, and clients see only its catalog. Only the building gateway cleaned up, on the shards that it knew at the start.

## Fix

- An unfinished index is a [scaffold](concurrent-index-twice.md), so it cannot pass for the real one.
- Shard 0 builds first and drops last. Whatever is left anywhere shows in its catalog.
- Each gateway looks there every 5 s, and at all shards at its start, after a split and every minute. It drops the scaffolds whose lock is free.
- `REINDEX` names its copies itself, on one shard. Such a copy does no harm while its original exists, so any DDL that locks the table exclusively drops it, and so does `DROP INDEX CONCURRENTLY`.
- An upgrade makes scaffolds of the indexes that earlier releases left on other shards alone.

Switching the index off in the catalog would need no wait, but a running statement might still read it.

The tester's script for splits waits for the final name on shard 0, which no longer comes. A copy that holds up a third shard instead finds nothing.

## Cost

A dead build's unique index goes on rejecting duplicates for some seconds, or for as long as a transaction keeps its table. Gateways poll shard 0.

`CREATE TABLE ... (LIKE t INCLUDING INDEXES)` during a build on `t` would copy the scaffold only on the shards that have it, so it is retried and then gets 40001.

## Test

`TestADeadGatewaysIndexIsDropped`, `TestNoTableCopiesAnIndexThatIsBeingBuilt` and `TestAFailedReindexLeavesNothingThatOutlastsItsIndex` in `test/schema`, `TestAFailedBuildLeavesNoIndexOnANewShard` in `test/split`, and `TestAnUpgradeDropsTheIndexOfAnUnfinishedBuild` in `test/upgrade`.

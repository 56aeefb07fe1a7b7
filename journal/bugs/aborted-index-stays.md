# A build that lost a shard left its index enforced

Found by a model testing the core under faults.

## How it showed

A shard went down during `CREATE UNIQUE INDEX CONCURRENTLY`. The client got 40001 and the id read `aborted`, but the index was valid and rejected rows.

## Cause

Cleaning up needed every shard at once, and its failure was ignored.

## Fix

The index is only a [scaffold](concurrent-index-twice.md) until it commits. The first version of that still listed scaffolds on all shards at once, and so kept this fault under another name. They are now dropped shard by shard, and the gateway keeps looking at a shard that was away.

## Cost

That shard keeps its scaffold for up to 5 s after it returns.

## Test

`TestABuildThatLosesAShardIsDroppedOnTheRest` in `test/schema`.

# ALTER TABLE read a reference table at another moment on each shard

Found by a model trying to break this round's fixes.

## How it showed

`ALTER COLUMN amount TYPE bigint USING amount * rate()`, beside updates of the reference table that `rate` reads, converted each shard's rows at another rate.

## Cause

DDL takes no snapshot across shards, whatever its `DEFAULT` or `USING` reads.

## Fix

The [notes](../commands.md) of shard 0's run tell which reference tables those expressions may read. If there are any, that run is undone, the tables are locked in `SHARE` mode on all shards, and it starts again.

A shared snapshot was the other way. It would have had to follow the wait for the table on every shard, and a block's commands are only known once it has run.

## Cost

Writes to those reference tables wait until the migration commits, which they do not in PostgreSQL. Shard 0 computes twice.

The tester also saw that a `TRUNCATE` trigger's read takes no snapshot. That [lost rows](truncate-trigger-loses-rows.md), and was fixed apart.

## Test

`TestAllShardsFillFromOneStateOfAReferenceTable` in `test/schema`.

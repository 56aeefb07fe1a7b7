# A block gave shards different definitions

Found by a model comparing migrations with PostgreSQL.

## How it showed

A default built with `format('%L', gen_random_uuid())` differed on each shard. A block that caught the error of `VALIDATE CONSTRAINT` left the constraint marked valid.

## Cause

Such a block runs on every shard, and the digest that compared them had names and little else.

## Fix

The digest prints every definition that the block made or changed. Printing all would lock every view's tables. If a shard's digest differs, the other shards undo the block and repeat shard 0's commands, which gives PostgreSQL's answer. Two older tests expected a refusal for names made by `random()`. They now check that all shards have the same table.

## Cost

Two more round trips for a block.

## Test

`TestABlockGivesAllShardsOneDefinition` in `test/schema`.

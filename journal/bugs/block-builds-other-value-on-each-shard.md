# A block put another random value into each shard's rows

Found by a model testing the fixes to schema changes.

## How it showed

A block made a random salt, and put it by `EXECUTE` into `USING`. One address got four hashes on four shards. With a default that the block then dropped, a reference table's copies differed for good.

## Cause

A block that uses no rows runs on every shard, and only the schemas that result were compared. The value was in the commands' texts and in the rows, but in no definition.

## Fix

If any command added a column or rewrote a table, the shards' commands must also have the same texts. Otherwise the other shards undo their run and repeat shard 0's commands, as they do when the schemas differ. The texts are compared in sorted order, since a loop over a catalog may take its rows in another order on each shard.

## Cost

Such a block runs twice on the other shards, and is refused if its commands cannot be repeated.

## Test

`TestAValueThatABlockMakesIsTheSameOnAllShards` in `test/schema`.

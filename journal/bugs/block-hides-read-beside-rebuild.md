# A block read one shard's rows beside a REINDEX

Suspected by a model reading an earlier fix, and reproduced by another.

## How it showed

A block made a view of a distributed table of 100 rows, ran `REINDEX`, and added a column if the view had fewer than 60 rows. Each shard counted its own third, so all added the column. With `TRUNCATE` in place of `REINDEX` the block was already refused.

## Cause

Shards [count the scans](../commands.md#which-rows-a-block-used) between two commands. `REINDEX` and `CLUSTER` scan too, and fire no event trigger, so every scan was excused in a stretch in which any file had changed.

## Fix

One scan is excused for each new file. That alone failed an existing test, in which `REINDEX` and then `CLUSTER` rebuild one index twice: only the last file shows. Nothing in PostgreSQL counts builds. Its count of updates to `pg_class` comes near, but varies with TOAST tables, and any slack would hide a read. So further scans are still excused if the block names no user's table and calls no user's function, since it then has no way to read.

## Cost

A block that rebuilds an index twice in a row and also runs a query is refused.

## Test

`TestABlockHidesNoReadBesideARebuild` in `test/schema`.

# LIKE during REINDEX CONCURRENTLY gave the new table a hidden index

Found by a model testing migrations beside maintenance.

## How it showed

`CREATE TABLE u (LIKE t INCLUDING ALL)` ran while shard 1 rebuilt a unique index of `t`. There `u` got that index twice. After `DROP INDEX`, the second still rejected rows, and `ON CONFLICT DO NOTHING` dropped them silently.

## Cause

`LIKE` copies invalid indexes too, as valid ones with ordinary names. The gateway looked only for its own builds, and only on shard 0.

## Fix

After such a statement the gateway compares the new table's indexes on all shards, by definition. It drops the second copies that only some have, and gives the rest shard 0's names (`ddl/like.go`). A block was already compared, and is refused if the shards differ.

The first fix compared only names, and restarted if they differed. That gave 40001 for as long as the rebuild ran, where PostgreSQL succeeds. It also missed a sibling, which a model found by reading. `LIKE` names indexes in the order of their OIDs, and a rebuild that has failed on some shards leaves that order different. Two indexes on the same columns then got each other's names there, so `DROP INDEX` dropped the unique one on some shards and the plain one on others.

## Cost

One more round trip, and one for each shard if they differ. `LIKE` still gets 40001 beside `CREATE INDEX CONCURRENTLY`, whose index may yet fail, and if the new table's own foreign key has chosen a copy that must go.

## Tests

`TestNoTableCopiesWhatAnotherShardIsRebuilding` and `TestCopiedIndexesHaveTheSameNamesEverywhere` in `test/schema`.

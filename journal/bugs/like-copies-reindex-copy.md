# LIKE during REINDEX CONCURRENTLY gave the new table a hidden index

Found by a model testing migrations beside maintenance.

## How it showed

`CREATE TABLE u (LIKE t INCLUDING ALL)` ran while shard 1 rebuilt a unique index of `t`. There `u` got that index twice. After `DROP INDEX`, the second still rejected rows, and `ON CONFLICT DO NOTHING` dropped them silently.

## Cause

`LIKE` copies invalid indexes too, as valid ones with ordinary names. The gateway looked only for its own builds, and only on shard 0.

## Fix

After such a statement it compares the names of the new table's indexes on all shards, and restarts if they differ. A block was already compared.

## Cost

One more round trip, and 40001 if the rebuild outlasts the retries.

## Test

`TestNoTableCopiesWhatAnotherShardIsRebuilding` in `test/schema`.

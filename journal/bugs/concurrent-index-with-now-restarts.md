# A concurrent index with 'now' got 40001 for ever

Noted by a model testing maintenance scripts.

## How it showed

`CREATE INDEX CONCURRENTLY ... WHERE at < 'now'` was built again and again, and then got 40001. Without `CONCURRENTLY` it is refused with a hint.

## Cause

Each shard fixed its own time. The gateway saw that their definitions differed, and took that for other DDL in between.

## Fix

If all shards have built the index, the definitions differ and the text has that word, it gives the same refusal.

## Test

`TestAConcurrentIndexThatFixesTheTime` in `test/schema`.

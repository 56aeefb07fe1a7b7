# A concurrent index with 'now' got 40001 for ever

Noted by a model testing maintenance scripts.

## How it showed

`CREATE INDEX CONCURRENTLY ... WHERE at < 'now'` was built again and again, and then got 40001. Without `CONCURRENTLY` it is refused with a hint.

## Cause

Each shard fixed its own time. The gateway saw that their definitions differed, and took that for other DDL in between.

## Fix

If all shards have built the index, the definitions differ and the text has that word, it gives the same refusal.

## Cost

Other builds pay nothing. The refusal comes only after every shard has built the index once. A build with that word in its text is also refused, and not retried, if other DDL has really made the definitions differ.

## Test

`TestAConcurrentIndexThatFixesTheTime` in `test/schema`.

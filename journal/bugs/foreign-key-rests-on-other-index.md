# A foreign key rested on different indexes on different shards

Found by a model testing maintenance scripts.

## How it showed

A table had two equal unique indexes, and `REINDEX CONCURRENTLY` of one had failed on shard 1. A foreign key was added. `DROP INDEX CONCURRENTLY` of the spare index then succeeded but could never finish, and blocked all concurrent builds on the table. By reading, `DROP INDEX ... CASCADE` would have dropped the key on some shards only.

## Cause

PostgreSQL binds a key to the fitting index with the lowest OID, and the rebuild had changed that order on shard 0 alone.

## Fix

Where a new key has a choice of indexes, the gateway compares the shards' choices, and refuses if they differ. Binding it anew would mean rewriting three catalogs by hand, and asking every shard at the drop would leave neither index droppable.

## Cost

Such a key needs the spare index dropped or rebuilt first. A key that an earlier release has made stays as it is; drop it and add it again.

## Test

`TestAForeignKeyRestsOnOneIndexEverywhere` in `test/schema`.

# DROP INDEX CONCURRENTLY IF EXISTS dropped a new index on some shards only

Found by a model testing migrations from two instances at once.

## How it showed

One session's `CREATE UNIQUE INDEX` committed while another sent the drop. Both succeeded, `pg_index` had a valid index, and other shards took duplicates for good.

## Cause

Where shard 0 had no such index, the gateway sent the client's statement to each shard in turn, under no lock, to get PostgreSQL's answer. Shard 0 skipped, the index came, and the others dropped it.

## Fix

It runs an ordinary `DROP INDEX` instead, in one transaction under the DDL lock, as a concurrent build on an unknown table does. No concurrent drop of a user's name reaches a shard any more, except in forms that PostgreSQL always rejects.

## Cost

An index that comes at that moment is dropped under an exclusive lock. So the error for a constraint's index waits for its table.

## Test

`TestAConcurrentDropOfAnIndexThatIsJustBeingMade` in `test/schema`.

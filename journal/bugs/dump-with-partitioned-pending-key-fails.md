# A dump with a partitioned table's pending key does not restore

Found by a model testing the fixes to schema changes.

## How it shows

A partitioned, distributed table has a foreign key to a table that is still plain. Restoring its dump fails at that key with 42809. Placing the other table before the dump avoids it.

## Cause

No shard can check a pending key, so a restore adds it as `NOT VALID`. PostgreSQL before 18 refuses that on a partitioned table.

## Fix

Each partition first gets the key as `NOT VALID`, and is then marked valid, so that the table's own key adopts those without a scan. The gateway checks the rows itself, by one query across shards, before the statement ends. So this key comes back valid.

Marking the table's key `NOT VALID` afterwards was weighed. Such a PostgreSQL would dump that, and fail to restore it.

## Cost

That query, which gathers the plain table's keys.

## Test

`TestADumpsPendingKeyOfAPartitionedTable` in `test/schema`.

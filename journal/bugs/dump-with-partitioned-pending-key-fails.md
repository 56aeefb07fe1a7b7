# A dump with a partitioned table's pending key does not restore

Found by a model testing the fixes to schema changes. It is open: it came too late for a fix to be tried.

## How it shows

A partitioned, distributed table has a foreign key to a table that is still plain. Restoring its dump fails at that key with 42809. Placing the other table before the dump avoids it.

## Cause

No shard can check a pending key, so a restore adds it as `NOT VALID`. PostgreSQL before 18 refuses that on a partitioned table.

## Test

`TestADumpsPendingKeyOfAPartitionedTable` in `test/schema`, marked as a known bug.

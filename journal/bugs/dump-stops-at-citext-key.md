# A dump stopped at a sound `citext` foreign key

Found by a model testing the operator's tools.

## How it showed

A partitioned child had `Info@` for its parent's `info@`, and the restore gave 23503.

## Cause

The gateway checks a partitioned table's new key with a query, which used a bare `=`. A dump empties the search path, so that compared text.

## Fix

The query uses the operators in `pg_constraint`, and the parent's collation. Columns of two collations had failed as well.

## Cost

One more question to shard 0.

## Test

`TestAPartitionedTablesKeyComparesAsItsIndexDoes` in `test/schema`.

# A new column's default left a reference table's copies different

Found by a model comparing migrations with PostgreSQL.

## How it showed

The default called a function that read a plain table. Shard 0's copy got the value, and the others NULL.

## Cause

Shard 0's rows were copied only if the default was known to vary, which reading a table does not count as.

## Fix

They are copied unless the default is a written constant or absent.

## Cost

`ADD COLUMN ... DEFAULT now()` copies a reference table.

## Test

`TestShardsComputeNoValueFromRowsThatTheyLack` in `test/schema`.

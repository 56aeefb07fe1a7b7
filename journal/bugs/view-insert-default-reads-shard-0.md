# A plain table's default read a distributed table on shard 0 alone

Found by a model testing clients and connectors.

## How it showed

The default called a function that reads a distributed table by key. An insert through a view, or in a `DO` block, stored NULL.

## Cause

Defaults were checked only for the table that a client's statement names. For stored code that was done for distributed tables alone.

## Fix

Code, or a write through a view, that may leave such a column to its default is refused.

## Cost

So is an insert through a view, or without a list of columns in code, that does give the column.

## Test

`test/sql/testdata/far_defaults.sql`.

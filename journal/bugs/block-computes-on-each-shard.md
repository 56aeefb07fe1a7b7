# A block's ALTER TABLE computed values from empty tables

Found by a model comparing migrations with PostgreSQL.

## How it showed

In a block, `ALTER COLUMN ... TYPE ... USING f(x)`, where `f` reads a plain table, turned the column into NULL outside shard 0. A serial that replaced a column of the same name repeated its numbers.

## Cause

The checks read only the tree of the client's statement, which was the `DO`, and compared columns by name.

## Fix

They read the text of each noted command. That is not enough for a function that the block makes, uses and drops, which no description ever holds. So each shard also checks which tables and sequences an `ALTER TABLE` used while it filled rows. See [notes of commands](../commands.md).

The first version refused every such short-lived function, also a pure one, which had worked.

## Cost

`USING` may not read a column that the same block has just numbered or given a time, unless the table is empty.

## Test

`TestShardsComputeNoValueFromRowsThatTheyLack`, `TestAColumnThatReplacesAnotherIsNew`, `TestABlockComputesNothingFromNumbersThatAreNotFinal` in `test/schema`.

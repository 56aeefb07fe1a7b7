# A block copied one shard's rows of a table that it had renamed

Found by a model comparing migrations with PostgreSQL.

## How it showed

A block renamed a distributed table, copied it into a new one and dropped it. 21 of 100 rows were left.

## Cause

The gateway looked the block's names up in the schemas before and after it. A name that existed only in between passed for a plain table.

## Fix

Each shard counts, by OID, the scans and writes between one command of DDL and the next, and refuses those that a block may not make. See [notes of commands](../commands.md). Writing the test turned up `TRUNCATE` under such a name, which ran on shard 0 alone. It shows as a new file, and is refused too.

The copy itself is still refused, as it is without the rename: a block's statements run on one shard.

## Cost

A block that catches an error for which it had to scan a distributed table is now refused. Whether that error comes depends on the shard.

## Test

`TestABlockUsesNoSpreadRowsUnderAnyName` in `test/schema`.

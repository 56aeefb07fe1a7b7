# A new column's old rows got each shard's own time

Found by a model testing migrations. The last release has it too.

## How it showed

With `DEFAULT CURRENT_TIMESTAMP || '/' || gen_random_uuid()`, or with `nextval` in that place, the old rows of a distributed table got a different time on each shard. On a plain or reference table the keyword alone gave shard 0's time, which is not the transaction's.

## Cause

Shards bind the keyword to the transaction's time in what a statement has stored, after that statement. The repair for old rows covered only defaults that have one value, on distributed tables.

## Fix

The gateway [binds the keyword in the command's text](../commands.md#filling-old-rows), in plain statements and in blocks. That also lets `USING` take it, which was refused. The same command's checks are bound too, or `DEFAULT CURRENT_TIMESTAMP CHECK (at >= CURRENT_TIMESTAMP)` would have begun to fail.

A command that `EXECUTE` or a function runs cannot be reached. On a distributed table its value is repaired as before if it has only one, and otherwise it is refused. So is a block that keeps a generated column's results from before the repair. On other tables [the bug is still open](built-command-reads-shard-zeros-clock.md).

## Cost

That refusal. The position in an error's text is off if it lies behind such a keyword.

## Test

`TestOldRowsGetTheTransactionsTime` and `TestNoColumnKeepsWhatItComputedFromAShardsClock` in `test/schema`.

# Some built commands with DEFAULT CURRENT_TIMESTAMP were refused

Found by a model testing the fixes to DDL. [An earlier fix](built-command-reads-shard-zeros-clock.md) caused it.

## How it showed

A block added such a column to a plain table with rows, by `EXECUTE` of a variable, or of a string that started with a `--` comment or with `E'\n`. It got 0A000, and had worked before.

## Cause

Only an `EXECUTE` whose own expression had a string that started with `ALTER` had its keywords bound. The rest were refused.

## Fix

If a body has such a string anywhere, all its `EXECUTE` statements are bound. Line comments and escaped white space may come before the word. A command that reaches a body only as an argument or from a table is still refused.

## Cost

None.

## Test

`TestACommandAfterACommentOrAnEscapeGetsTheTransactionsTime` in `test/schema`, and `TestAnExecuteOfAVariableMayAlterATable` in `internal/gateway/ddl`.

The test of a command after a comment passed only by itself. Once any table was distributed, the comment hid that the string is DDL, and the block was refused as dynamic SQL. Comments are now passed over there too, and the test has such a table.

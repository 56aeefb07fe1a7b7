# A command that code builds fills rows from shard 0's clock

This is what remains of [an earlier bug](added-column-reads-shards-clocks.md), which a model testing migrations found. It is open.

## How it shows

`EXECUTE` or a function runs an `ALTER TABLE` that fills the rows of a plain or reference table from `CURRENT_TIMESTAMP` or its kin. The rows and all copies get one time, but it is when the transaction began on shard 0, and not its `now()`. Writing `now()` avoids that.

## Cause

The gateway binds those keywords in the text of a command, and never sees this text before it runs.

## What was tried

The repair that distributed tables get was extended to these tables, and taken out again before it ever ran. A block may write a plain table's rows after it has added the column, and the repair would overwrite what it wrote. A refusal would stop migrations that work, for a difference that is usually a few milliseconds.

## Test

`TestABuiltCommandFillsAPlainTableWithTheTransactionsTime` in `test/schema`, marked as a known bug.

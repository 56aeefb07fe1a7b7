# A command that code built filled rows from shard 0's clock

This is what remained of [an earlier bug](added-column-reads-shards-clocks.md), which a model testing migrations found.

## How it showed

`EXECUTE` or a function ran an `ALTER TABLE` that filled the rows of a plain or reference table from `CURRENT_TIMESTAMP` or its kin. The rows and all copies got one time, but it was when the transaction began on shard 0, and not its `now()`.

## Cause

The gateway binds those keywords in the text of a command, and never saw this text before it ran.

## Fix

Each `EXECUTE` that may build an `ALTER TABLE` passes its text through `sluice.wrap_keywords`. Functions that hold such DDL get bodies that do so too, for the one statement, so dumps keep the user's text. That scanner knows only plain strings, quoted names and line comments, and leaves any other text alone. The notes then show an unbound keyword, and the statement is refused if the table has rows.

| Option | Against |
| --- | --- |
| Repair the rows afterwards, as for a distributed table | A block may have written or copied them by then. |
| Wrap the keywords in the block's string constants | It misses the common function that takes a default as its argument. |
| Only refuse | It would stop migrations that work, for a difference of milliseconds. |

## Cost

A second, small scanner. The refusal, for a keyword in a domain or function that the same block has made, or in a string that the scanner leaves alone.

## Test

`TestABuiltCommandFillsAPlainTableWithTheTransactionsTime` in `test/schema`.

# A block's own function read each shard's clock

Suspected by a model reading an earlier fix, and reproduced by another.

## How it showed

A block made a function that returns `CURRENT_TIMESTAMP`, and used it in `ALTER COLUMN ... USING` or as a new column's default. The rows got three different times on three shards. The lead said that the block had to drop the function again, but it showed without that too.

## Cause

A function's body is rewritten to use the transaction's time after the statement that made it. A block is one statement, so it called the body as written.

## Fix

Where a block has a `CREATE FUNCTION` written out, the gateway rewrites that body within the block's text, before any shard runs it. A body that is built at run time cannot be reached. The notes of commands show it afterwards, and the block is then refused if it went on to fill a distributed table's rows through any user's function.

## Cost

That refusal.

## Plain tables

Such a function still read shard 0's clock where the block used it on plain or reference tables. So did a default, view or `RETURN` body that the block had just made, as in a migration that creates a table and seeds it. Refusing that would stop ordinary migrations. The event trigger now binds what a command has stored as soon as that ends. A body that is kept as text gets the calls written in, with a mark, and has them taken out when the block ends. `TestWhatABlockMakesGetsTheTransactionsTimeAtOnce` covers it.

At first a built body was passed over if it had a dollar quote, an `E''` escape or a `/* */` comment, which one regular expression cannot read. `sluice.masked` now scans those in a loop. `TestABuiltFunctionGetsTheTransactionsTimeHoweverItQuotes` covers it. It goes by an array of characters. Searching the remaining text for each quote was tried first, and took over 20 s for a body of 66 KB with 4,500 quotes and comments.

**Open,** as `built-function-converts-by-shards-clock`: until its block ends, such a function reads `'now'` and `'today'` from shard 0's clock. Finding its conversions takes the gateway's parser.

## Test

`TestABlocksOwnFunctionGetsTheTransactionsTime` and `TestAFunctionFromAStringFillsNoRowsFromAShardsClock` in `test/schema`.

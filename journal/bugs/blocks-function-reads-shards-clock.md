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

## Text that becomes a time

Until its block ended, such a function still read `'now'` and `'today'` from the shard's clock (`built-function-converts-by-shards-clock`). So did one that was written out, and an older one whose target the block had just made a time, since the gateway adds its checks after the statement.

| Option | Why not |
| --- | --- |
| Run the block once to learn the bodies, roll back, and run it with the gateway's | Sequences are drawn twice, and the first run can fail or take another path by the wrong time. |
| Have the event trigger ask the node's parser through `dblink` | The checks depend on all types, so each command would need a whole description of the schema. |
| Refuse | It stops migrations that make a trigger and seed its table. |

The input functions of the five time types are too hot to be replaced for good, but a catalog's row is versioned like any other. A block that makes a function or trigger, or may call one, now points `pg_type.typinput` at functions that spell those words out first, and points it back when it ends. Nobody else sees that. Arrays, ranges, rows, documents, constants and PL/pgSQL's assignments all go through there, so no parser is needed. `DISCARD PLANS` goes with it, since PL/pgSQL keeps a conversion's function until the transaction ends.

The cost, in such a block alone: a conversion goes through PL/pgSQL, the backend plans its statements again, and from PostgreSQL 16 on `pg_input_is_valid` and `ON ERROR` raise the error of a bad time, which only C can hand back softly. That last is why blocks that run no other code are left as they are.

## Test

`TestABlocksOwnFunctionGetsTheTransactionsTime` and `TestAFunctionFromAStringFillsNoRowsFromAShardsClock` in `test/schema`. `block_clock_test.go` there has the conversions.

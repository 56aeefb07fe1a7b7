# A function's `reltuples` counted one shard

Found by a model testing what the manual admits.

## How it showed

The usual function for a quick count gave 1,043 for 3,000 rows.

## Cause

The planner sums the shards' estimates in a client's text. A function's query of `pg_class` ran on shard 0 as it was.

## Fix

Such a query is now a call, so the gateway plans it. A function that cannot call, such as one with DDL, still reads shard 0's.

The first test printed `17447` for a table's name. Once its look-up was a call, the function could run on any shard, and there it cast shard 0's id to `regclass`. That was a bug before too, in any function that read both the system's tables and a distributed one. A function that reads those tables and makes an object of a value now runs on shard 0. A trigger cannot, so its casts are calls.

A model testing the fix found that it went too far, and not far enough. A policy's function may not call, so its table could no longer be written. A row of `pg_class` cannot be sent, so `SELECT *` was refused. Both read shard 0's estimate again. And an SQL function with a named argument made no call, since any name might have been a column of `pg_class`. Those columns are now known.

## Cost

A call, and a question to every shard, for each such query. DDL cannot call, so one that is the first to run such a function, as for a new check of old rows, now gets 0A000.

## Test

`TestCodeGetsTheEstimatesOfAllShards`, `TestCodeThatCannotCallStillReadsEstimates` and `TestCodeThatCallsNamesTheObjectsThatItLooksUp` in `test/schema`.

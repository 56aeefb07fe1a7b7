# A function's `reltuples` counted one shard

Found by a model testing what the manual admits.

## How it showed

The usual function for a quick count gave 1,043 for 3,000 rows.

## Cause

The planner sums the shards' estimates in a client's text. A function's query of `pg_class` ran on shard 0 as it was.

## Fix

Such a query is now a call, so the gateway plans it. A function that cannot call, such as one with DDL, still reads shard 0's.

The first test printed `17447` for a table's name. Once its look-up was a call, the function could run on any shard, and there it cast shard 0's id to `regclass`. That was a bug before too, in any function that read both the system's tables and a distributed one. A function that reads those tables and makes an object of a value now runs on shard 0. A trigger cannot, so its casts are calls.

## Cost

A call, and a question to every shard, for each such query.

## Test

`TestCodeGetsTheEstimatesOfAllShards` and `TestCodeThatCallsNamesTheObjectsThatItLooksUp` in `test/schema`.

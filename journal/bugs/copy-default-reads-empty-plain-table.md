# COPY computed a default on shards that lack its rows

Found by a model testing clients and connectors.

## How it showed

A default called a function that reads a plain table. After a `COPY` into a distributed table, the rows of every shard but 0 had NULL.

## Cause

The planner found that the default needs shard 0, as it does for `INSERT`. `COPY` then dropped that finding, unless the default held a time.

## Fix

Shard 0 computes such a default for each row, as it does serial values, and in the order of the table's columns. With the `DEFAULT` option that cannot be done, so it is refused.

## Cost

A round trip to shard 0 for each batch of rows.

## Test

`TestCopyRunsCodeWhereItsRowsAre` in `test/sql`.

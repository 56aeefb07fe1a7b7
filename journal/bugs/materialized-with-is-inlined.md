# AS MATERIALIZED was ignored

Found by a model testing hangs and overload.

## How it showed

A chain of 12 small `WITH` queries took gigabytes on each shard.

## Cause

A `WITH` query that is used once becomes a subquery, which PostgreSQL flattens. Each link tripled the expression.

## Fix

It is printed with `OFFSET 0`. The planner does not see that limit, so the query stays colocated.

## Cost

PostgreSQL moves no condition into such a query, as the keyword asks.

## Test

`TestMaterializedWithIsNotFlattened` in `test/sql`.

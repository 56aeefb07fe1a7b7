# DDL on another table restarted a COPY that draws

Found by a model testing COPY.

## How it showed

While a client sent a `COPY` with a serial key, in a transaction that had a result, another created an unrelated table. The `COPY` got 40001.

## Cause

It first asked shard 0 for anything when its first rows needed values, and by then it could not be planned again. When this was examined, the request that failed was the description which [takes the table's lock](serial-drawn-before-lock.md): a shard refuses those after any DDL. The test fails on caab299 too, which has no such description, and that path was not traced.

## Fix

The lock is taken before the client is asked for input, as in PostgreSQL. A stale catalog at that point has the statement planned again.

## Cost

The lock is held on shard 0 while the client prepares its input.

## Test

`TestACopyThatDrawsPassesOverOthersDDL` in `test/session`.

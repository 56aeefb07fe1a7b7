# A WITH query wrote and locked only on the shard that the outer query named

Found by a model, which wrote 140 unusual statements to try the [audit of claims](../audited-claims.md) on. One locked rows under keys that it had not claimed.

## How it showed

`WITH x AS (SELECT k, f(k) FROM t) SELECT * FROM x WHERE k = 1`, where `f` writes, called `f` for the rows of one shard. PostgreSQL calls it for all rows. With `FOR UPDATE` in place of the function, only that shard's rows were locked.

## Cause

The outer condition was taken to confine the `WITH` query, since the result is the same. But PostgreSQL does not merge a `WITH` query that locks or has a volatile function into the outer one, and so runs it whole.

## Fix

No condition from outside confines a `WITH` query that locks rows, or calls a function that writes, notifies or takes a lock. Other volatile functions leave nothing that could be seen but for gaps in sequences, so those queries still go to one shard.

A subquery is left as it was. PostgreSQL does move conditions into it, and whether it moves one that comes by a join depends on its plan.

## Cost

Such a statement goes to all shards, and is refused as others are if an outer `LIMIT` would stop it early.

## Test

`acting_with.sql` in `test/sql`.

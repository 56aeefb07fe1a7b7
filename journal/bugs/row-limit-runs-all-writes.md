# A portal with a row limit ran a writing function for every row

Found by a model testing drivers.

## How it showed

asyncpg's `fetchval("SELECT claim(id) FROM jobs")` returned one job, and committed the claim of all hundred.

## Cause

Every writing statement ran to its end before it showed a row. PostgreSQL does that for `INSERT` and its kin, and for no `SELECT` that only calls functions. Shards' own cursors existed for this, but were not used in autocommit, for a query without tables, or if the function changed a setting.

## Fix

A `SELECT` whose functions write, notify or draw now runs through a shard's cursor whenever it may have more rows than the limit. Where no such cursor can serve, it is refused once a further row shows. A query that is sure to have done all by its first row, such as `SELECT f(1)` or `SELECT * FROM f(1)`, runs as before.

## Cost

Three round trips in place of one, and in autocommit the session's isolation level with its silent retries.

## Test

`TestARowLimitLimitsSideEffects` and `TestACursorNotifiesOnlyForFetchedRows` in `test/session`.

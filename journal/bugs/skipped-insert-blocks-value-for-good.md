# A skipped insert kept its other unique value

Found by a model testing keys across shards.

## How it showed

On a table whose trigger makes calls, `ON CONFLICT DO NOTHING` skipped a row. Its value in a global key then gave 23505, although no row had it.

## Cause

An upsert reserves entries ahead of its rows. Unused ones were deleted only after notes had been taken, and a calling statement takes none if its shards report none.

## Fix

A reservation [leaves no entry](upsert-with-handler-meets-itself.md) any more. A first fix deleted the unused ones at the end of every statement, which a handler's rollback still upset.

## Cost

See there. `REINDEX` removes entries that were left earlier.

## Test

`global_key_triggers.sql` in `test/sql`.

# A serial was drawn before its statement had its lock

Found by a model testing drivers, and by one reproducing what the journal admitted.

## How it showed

`SELECT pg_advisory_xact_lock(7); INSERT ...` in one batch numbered its row while it waited. So did a `COPY` behind `LOCK TABLE`. A reader that follows ids skipped those rows.

## Cause

Only searches waited for a batch's locks on other shards. And a `COPY` has shard 0 number its first rows before any shard has seen the statement.

## Fix

For the batch, see [setval-after-error](setval-after-error.md). A `COPY` first has shard 0 describe an `INSERT` in its transaction, which takes the table's lock. `LOCK TABLE` would have needed a right that a role with grants on columns lacks.

## Cost

A round trip for each.

## Test

`TestASerialIsDrawnAfterTheLockBeforeIt` and `TestACopyDrawsAfterItHasItsTable` in `test/session`.

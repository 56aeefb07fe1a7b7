# Adding a serial column fired update triggers

Found by a model comparing migrations with PostgreSQL.

## How it showed

With a trigger set to `ENABLE ALWAYS`, every row outside shard 0 got a new `updated_at`.

## Cause

Those rows are numbered by an `UPDATE` in replica mode, which stops only ordinary triggers.

## Fix

While any repair runs, the table's entry in `pg_class` says that it has no triggers or rules. Only the repairing transaction sees that. Moving rows used to refuse such triggers, and now works too.

## Cost

None.

## Test

`TestRepairsFireNoTriggerAndPassRowSecurity` in `test/schema`.

# A reference table's trigger turned on debug_print_plan

Found by a model testing rights.

## How it showed

A tenant's trigger ran `SET LOCAL debug_print_plan = on`. Its next read of a counting view then printed the gathered values, on whose table it had no right.

## Cause

The local settings of a reference table's triggers were exempt from being taken over, and so from being checked. `EXPLAIN ANALYZE` took none over either.

## Fix

Both are taken over now, as are those of a `COPY` into a reference table. Every shard is told, since each backend has the value.

## Cost

One or two round trips to each shard after such a write.

## Test

`TestSettingsOfAReferenceTablesTriggerAreChecked` in `test/session`.

# A dump did not restore while a trigger used a table that was still plain

Found by a model testing dumps.

## How it showed

A distributed table's trigger wrote a table that had not been placed yet. The dump's `CREATE TRIGGER` got 0A000.

## Cause

Placing a table may leave it unwritable for a while, but adding a trigger may not, and a dump does those in the other order. Only its tables and foreign keys were excused.

## Fix

A dump's triggers and policies are excused too, with the same warning.

## Cost

None.

## Test

`TestADumpsTriggerMayUseATableThatIsStillPlain` in `test/schema`.

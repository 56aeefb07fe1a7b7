# A dump's REFRESH was refused for an operator that is written out

Found by a model testing the fixes to schema changes.

## How it showed

A materialized view compared a `citext` column, and also had `JOIN ... USING` on integers. Its dump did not restore: `pg_dump` refreshes under an empty search path.

## Cause

`USING`, `NULLIF` and their kin look `=` up by name, so a view with one is refused if its operator is outside the search path. The check counted every `=` of the view, also those that are printed with their schema.

## Fix

The catalog lists each use of a user's `=` in the stored query, and the gateway strikes off one for each that the text writes out. Only what is left needs the search path.

## Cost

None. A view across shards whose `USING` itself compares `citext` is still refused under such a path, where it would compare as text.

## Test

`TestRefreshNeedsNoPathToAnOperatorThatIsWrittenOut` in `test/schema`.

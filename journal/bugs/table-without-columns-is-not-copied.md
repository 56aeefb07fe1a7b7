# A table without columns could not become a reference table

Found by a model that tried odd tables after its changes to moves.

## How it showed

`create_reference_table` got 42601 if such a table had rows. A change of its placement got 55006.

## Cause

The copy wrote an empty list of columns, which SQL does not allow. The swap compared two layouts that were both null.

## Fix

The list is left out, and null layouts are alike. That costs nothing.

## Test

`TestATableWithoutColumnsMoves` in `test/twins`.

# A dump held an index that was being built

Found by a model testing dumps.

## How it showed

A dump that was taken while shard 1 still built a concurrent index had `CREATE UNIQUE INDEX sluice_building_...`. Its restore failed if shard 1's rows had duplicates.

## Cause

`pg_dump` reads shard 0's catalog, where that build had ended and was valid.

## Fix

In the build's last transaction on shard 0, an event trigger makes the index invalid again and labels it as built. It becomes valid in the transaction that gives it its name. A second statement in place of the trigger would have left a gap.

## Cost

None.

## Test

`TestADumpHoldsNoIndexThatIsBeingBuilt` in `test/schema`.

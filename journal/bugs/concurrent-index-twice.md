# Two concurrent builds of one index left it missing

Found by a model comparing migrations with PostgreSQL.

## How it showed

Two sessions sent the same `CREATE UNIQUE INDEX CONCURRENTLY`. One succeeded. The other failed and dropped the index by its name, on some shards or all, and duplicates got in.

## Cause

A build had no owner and no commit. Each shard built under the final name, and cleaning up went by that name.

## Fix

Shards build a *scaffold* under a name of its own. One ordinary DDL transaction then renames it on all the shards that there are by then, if all have it valid and with the same definition. A table's builds take turns by an advisory lock on shard 0, which ends with its gateway. The second session so waits, and then finds the name taken, as in PostgreSQL.

The gateway answers for a taken name itself. It used to ask shard 0, which would have built the index alone if another session had just dropped it.

A lease in a table was weighed in place of the lock. A stalled gateway would then lose a build of hours.

## Cost

A build keeps one more backend on shard 0. Its index shows as `sluice_building_...` until it is done. A gateway runs at most 32 builds at once.

## Test

`TestTwoSessionsBuildOneIndex` and `TestAFailedBuildNamesItsIndex` in `test/schema`. The second passed before, and guards the error's wording.

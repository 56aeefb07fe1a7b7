# One statement that was too large for the disks stopped its shard

Found by a model testing failovers and disks.

## How it showed

A `CREATE TABLE AS` filled both standbys, and a cancel did not bring the shard back.

## Cause

All members hold the same data, and a standby keeps a quarter more WAL, so both filled first. Their replay died at each start, before the abort that would have freed the file. Nothing kept any room.

## Fix

Package `room` gives each disk a reserve. The primary asks its standbys for their free space, more often as that shrinks, and takes off what they have yet to replay. It goes by the better standby, since commits need only one.

- Within the reserve it cancels large sorts, and writers that have used 20 ms of a processor while 4 MiB were stored. The cancel goes through the branch, under the term's lock, so it cannot hit a later statement.
- With half of the reserve gone, a statement that adds data is replaced by one that fails. So savepoints and `COPY` behave as for any error.
- Deletions, and Sluice's own steps that follow them, are spared.
- `max_wal_size` is at most a third of the room, or WAL alone would fill a small disk.
- A full standby beside two that have room takes a new copy once the primary's data would fit.

## What did not work

- The first version waited on the node's shared pulse, which returns at once for less than 250 ms. It spun, and never saw its term end, so `TestFullDisk` hung.
- It also sent signals by what `pg_stat_activity` had shown, and went by a statement's age. Processor time alone then stopped the catalog's steps of a `TRUNCATE`.
- A reserve file was not built. It does nothing against a writer that goes on.

## Cost

A fiftieth of each disk, between 96 MiB and 1 GiB, takes no large writes. A primary asks each standby every 5 s, and every 20 ms at the reserve. A disk with less than three times `max-wal-mb` of room has more checkpoints. A long writer may be stopped for room that another has taken.

## Test

`TestOversizedStatementCostsOnlyItself`, `TestSpentDisksTakeOnlyWhatFreesThem`, `TestFullStandbyReturnsOnceTheDataFitsAgain`, and `full-disks` in `sluice verify`, which catches a planted bug that ignores the reserve.

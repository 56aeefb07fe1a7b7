# A bad relation map failed clients on a healthy primary

Found by a model testing failovers and disks.

## How it showed

After one flipped bit in `pg_filenode.map`, each new backend failed with XX000.

## Cause

PostgreSQL has no code for that checksum, and damage was told by the code.

## Fix

An error from `relmapper.c` about that file is damage. No client can raise one from there. Each checkup logs in, and so reads both maps.

## Cost

None.

## Test

`TestMemberWithABadSmallFileCopiesAnew`, `TestExitsAreJudgedByTheirCause`, and `damage-small-file` in `sluice verify`.

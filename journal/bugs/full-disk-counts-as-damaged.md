# A full disk counted as a damaged one

Found by a model testing failovers.

## How it showed

A full standby, an outdated disk and a member that had been cut off lost 5,000 acknowledged rows.

## Cause

The text of a short write names no cause, so the failed replay passed for damage. The election then did without that member, although a voter was below its floor. The opposite mistake left a bad `pg_filenode.map` unnoticed, since its error has no code.

## Fix

An exit with an SQLSTATE of class 53 is no damage. A member remembers that it was found below its floor, and beside a damaged one it elects nobody. The map's errors count as damage, by their source file.

## Cost

A shard with one outdated and one damaged disk waits for its operator.

## Test

`TestExitsAreJudgedByTheirCause` and `TestOldDiskBesideADamagedOneStopsTheShard`.

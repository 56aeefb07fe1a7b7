# A full disk counted as damage, and an election then lost commits

Found by a model testing failovers and disks.

## How it showed

One standby was cut off, the other's disk filled, and the primary restarted on an old disk. 5,000 acknowledged rows were lost.

## Cause

PostgreSQL's "wrote only 4096 of 8192 bytes" names no cause, so the full member called itself damaged. An election does without a damaged member, and did so although another was known to be below its floor.

## Fix

- An exit with an SQLSTATE of class 53, or with such a cause in its detail, is no damage.
- A floor remembers that its disk was found below it. Such a member and a damaged one are two bad disks, and elect nobody.
- There is a third verdict. A member whose Fence fails eight times in a row, for no known cause, takes a new copy as one that is too far behind does. It lowers no quorum.

## Cost

A shard with one damaged and one outdated disk waits for its operator.

## Test

`TestExitsAreJudgedByTheirCause`, `TestOldDiskBesideADamagedOneStopsTheShard`.

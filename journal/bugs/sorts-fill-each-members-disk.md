# Eight sorts filled the primary's disk

Found by a model testing what the manual and the journal admit.

## How it showed

The primary handed over, and a bystander got 40001.

## Cause

`temp_file_limit` is for each process, and nothing limited the sum.

## Fix

At the disk's [reserve](oversized-statement-stops-shard.md) the primary cancels the sorts that have at least half as much as the largest, with 53100. With half of the reserve gone it cancels all of over 4 MiB.

## Cost

More sorts may fail than strictly had to.

## Test

`TestSortsTogetherLeaveTheReserve`, `TestLargestSortsGoFirst`.

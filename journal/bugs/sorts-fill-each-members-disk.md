# Eight sorts filled the primary's disk

Found by a model testing what the manual and the journal admit.

## How it showed

The primary handed over, and a bystander got 40001.

## Cause

`temp_file_limit` is for each process, and nothing limited the sum.

## Fix

At the disk's [reserve](oversized-statement-stops-shard.md) the primary cancels the sorts that have at least half as much as the largest, with 53100. With half of the reserve gone it cancels all of over 4 MiB.

## Cost

More sorts may fail than strictly had to. On a machine so busy that the node gets no turn, eight sorts in memory-backed files once outran it, and got PostgreSQL's own 53100. The search for writers no longer holds up that for sorts, and the test forces its order in place of that race.

Dividing `temp_file_limit` by the sorts that run would not help a starved node: a backend reads a new setting only between statements. What is done instead is that a nearly full primary waits up to 10 s for its sorts to be stopped, before it hands over. Sorts that reach the disk's very end get PostgreSQL's own 53100, and cost a failover only if the WAL needs a new file at that moment.

## Test

`TestSortsTogetherLeaveTheReserve`, `TestLargestSortsGoFirst`, `TestSortsThatOutrunTheNodeCostNoHandover`.

# `sluice bench` killed late, and then missed the failover

Found by CI, twice in a row.

## How it showed

`TestPreparedTransactionsDrainBehindSlowLinks` reported that no new primary served before the run ended.

## Cause

We first suspected the changes to elections. But the members' logs showed a failover of 1.4 s, well within the run. The benchmark found the primary by the whole cluster's status, which dials every node anew and waits up to 2 s for the slowest. So the kill that was due at 8 s came at 11.5 s, and the second look after it was cut off by the run's end.

## Fix

It asks only that shard's members, on links that stay open. A primary that was too busy to answer at the start is asked again, or its prepared transactions would never be counted. The test is unchanged.

## Cost

None.

## Test

That test, on a crowded machine.

# A short outage of shard 0 ended the feed's streams

Found by a model testing faults under load.

## How it showed

Shard 0 paused for 11 s. Streams ended with "was freed", and temporary slots were gone, so their consumers had to copy anew.

## Cause

A consumer renews a lease of 10 s on its slots, and every gateway frees those that have lapsed. Nobody can renew while shard 0 is away. When it was back, the renewals that had waited carried old ends, and the first gateway to look judged them by the present tick.

## Fix

A gateway judges leases by the tick of its second last look, plus the 4 s that two looks take. In calm times that is the present. After an outage or a leap of the ticks it leaves holders 4 s, and a renewal that has waited is repeated at once.

Having the SQL compute the lease's end would not have been enough, since the look can come before any renewal.

## Cost

A gateway that has just started, or just reached shard 0 again, frees a dead gateway's slots 4 s later.

## Test

`TestSlotsOutlastAnOutageThatIsLongerThanTheirLease` in `test/feed`, and `TestLeasesAreNotJudgedRightAfterAnOutage` in `internal/gateway/feed`.

# Stepping one node's wall clock

The promises hold through clock jumps, and `sluice verify` made none. Three bugs of that kind were found by other means: in a cascade, in restore points and with the feed's consumers.

| Way | Fault |
| --- | --- |
| A time namespace | It shifts only the monotonic clocks. |
| libfaketime | Go reads the kernel's vDSO and not the C library, so only PostgreSQL would step. |
| A flag of the nodes | Every `time.Now` would have to go through it, and one that did not would go untested. |
| A preloaded library that also hands Go a copy of the vDSO (chosen) | It needs `cc` at run time, and shard nodes must pass `LD_PRELOAD` on. |

The others were not built. The library reads its offset from a shared page, so a step reaches a node and all its backends at once. Each fault first asks a member's PostgreSQL or a gateway for the time, and fails if a step does not show.

## A hang that was the checker's

The first run, of 10 faults, reported a client that waited 89 s. It was in `pg_sleep`, which the checker's own statements use to order events. That waits for a time of day, so a step back of three days makes it three days longer, on any PostgreSQL. Putting the clock right again does not help a sleep that began while it was ahead.

A fault therefore leaves each clock at the latest time that it has shown, and wakes the backends by a reload. Clocks then disagree by days for the rest of the run, which every later fault has to bear too. The next run, of 25 faults and 19,000 transactions with the feed, was clean.

## What is left

Sluice uses `pg_sleep` twice itself: for 50 ms between the looks of concurrent DDL, and for 5 ms while a replication slot is still in use. Those and `lock_timeout` follow the wall clock. They decide no result, but a step back inside such a wait lengthens it. Sleeping in the gateway was tried for the first, and taken back: the wait then no longer showed on the shard, where a test orders its events by it.

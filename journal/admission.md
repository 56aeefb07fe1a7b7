# Admission: wait at the gateway, and refuse late

Method and noise are as in [contention.md](contention.md): single short runs on a busy machine.

## The problem

With no admission, 1,000 sessions of 8-shard transfers all start at once, and the median transaction took 0.8 to 1.2 s. A shard can refuse by itself, but by then the transaction has spent work and holds locks on seven others.

## The signal

The latency that a gateway sees cannot tell a full shard from a slow statement or a hot row, and a thousand sessions on one row should queue without errors. So each answer from a shard says how long work has been waiting for a backend. While even the shortest report in 25 ms is over 10 ms, the gateway lowers its limit on transactions in their first batch. A latency-based limit was only reasoned about.

## What failed

| design | 3,000 sessions, 8-shard transfers | why |
| --- | --- | --- |
| One limit, doubling while no shard reports a queue | 284 to 859 commits/s, median 1.9 to 4.3 s | The queue was for turns, or nothing answered at all, so the limit grew until everyone was in. |
| Plus a second limit for batches with turns on several shards, with a floor of 8 (commit 7c2b6e4) | 86 to 746/s | I blamed the floor, and raised it to 32. That was not the cause. |
| The same, with a floor of 32 | 118 to 321/s | The profile showed a gateway's one thread busy refusing, at 27,000 a second for the cluster. |
| Refuse only after the wait, never on arrival (kept) | 632 to 786/s, against 616 to 819 for 32 sessions | |

I had assumed that refusing at once, from an estimate of the wait, was the kind thing to do. But a refusal costs a gateway about as much as a transaction, and the client is back in 30 ms. Making it wait its 100 ms is the only back-pressure that a gateway has.

The second limit first came before the main one, where its longer patience hid the overload (median 631 ms). It now comes after.

Refusals also reached 64 pgbench clients just after a planned switch, since a new primary has no backends yet. So nothing is refused for two seconds after a new link, or from the last 64 places in the queue.

## A step in load

`sluice bench overload --span 2 --sessions 3000 --rate 600 --surge 30` goes from 10% to about 300% of capacity for six seconds. Statements a second:

    614 594 | 4144 5592 6814 6512 7168 6966 | 2066 572 612

A closed loop of 64 sessions reached 5,970. Admitted transactions had a p99 of 291 ms, and so had refusals, at a load average of 112. That misses the aim of 250 ms. No primary was killed in this run.

## Known gaps

- Queueing for CPU is seen only once it makes work wait for backends. At 10 to 40% over capacity the main job had medians of 0.1 to 2 s and 70 to 80% of its peak goodput, measured before pools were made to grow slowly under pressure.
- Interactive transactions leave the limit after their first batch. With 3,000 such sessions the p99 was 1.4 s.
- When rows and not backends are the bottleneck, admitted transactions wait up to about 1.4 s, by design.

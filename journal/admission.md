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

Refusals also reached 64 pgbench clients just after a planned switch, since a new primary has no backends yet. So refusals do not begin just after a new link.

## Seeing the processors

That design, up to commit 3e32486, saw a shortage of CPU only once it made work wait for backends, and let go of an interactive transaction after its first batch. Above capacity, admitted work had a p99 of 0.3 to 1.4 s, and the main job kept 70 to 80% of its peak goodput.

| signal | verdict |
| --- | --- |
| Latency against its own best | Reasoned only. It would throttle a thousand sessions in `pg_sleep`, or on one row. |
| Each backend's wait for a processor | Reasoned only. It needs a read of `/proc` for each backend. |
| The node's own wait for a processor, and a mean time in flight over 30 ms (kept) | The first says that fewer would do as much work, the second that it is worth it. |

The limit now counts whole transactions. The runs below had the servers on 4 cores and the client on 2, of a machine at a load average of 30 to 130. Like runs differed by 15%.

`sluice bench pellbrook --exports 0` on 8 shards, against a closed loop of 64 sessions run just before:

| design | offered | goodput, of the closed loop's | admitted p99 | refusal p99 |
| --- | --- | --- | --- | --- |
| Newest first, refuse at 100 ms | 3.3 to 4.2 times | 61 to 78% | 184 to 197 ms | 172 to 197 ms |
| Refusals rationed, up to 500 ms | 3.3 times | 77% | 455 ms | 565 ms |
| And none admitted that is overdue (kept) | 3.2 times | 88%, 93% | 188, 182 ms | 565 ms |

I expected the first row to do. But a refusal costs about 60 µs, nearly half of it in system calls, and on shared cores 13,000 of them a second took a fifth of the machine. Rationing trades quick refusals for goodput. It also means that a pool of 2,000 sessions cannot bring the gateway more than about 4,000 refusals a second, so the rest of the offered load waits in the client. Gateways with cores of their own were not tried.

No rule on waiting time could both spare 300 pgbench clients and keep an open loop's queue short. So the queue's length turns refusals on, at 400, and its age keeps them on. A closed loop of 300 sessions had none refused.

## A step in load

Two-shard transfers on 2 shards of 3 members, whose closed loop reached 3,453 statements a second without `sluice verify` beside it. The load goes from 350 to 10,500 for eight seconds, and a primary is killed after three of them:

    306 352 344 | 2154 2376 1954 246 1796 2380 2646 2994 | 2640 1380 306 358

Admitted transactions had a p99 of 238 ms outside the failover, and 219 ms in a run at 7,500. `verify` found nothing in either.

## Exports

At 4,200 statements a second of the main job, about 60% of capacity, with four exports read at full speed:

| `--slowest-export` | rows exported a second | goodput | p99, single and multi-shard | the same without exports |
| --- | --- | --- | --- | --- |
| 1 GiB, which is no pacing | 1,970,000 | 821 | collapsed | 143, 262 ms |
| 16 MiB (the default) | 710,000 | all | 340, 446 ms | 49, 122 ms |
| 2 MiB | 186,000 | all | 16, 38 ms | 12, 27 ms |

The last column should be constant, so it shows the noise. Pacing works, but the default misses the aim of half again on so small a cluster: four exports at 16 MiB a second take over half a core of the 1.1 that were spare. I kept it because the main job needs 100,000 rows a second from each, about 13 MB. Running exports' backends at a lower priority was not tried: an unprivileged node could not raise it again, and they hold PostgreSQL's internal locks.

Sending results of 256 KiB through the shards' quarter share for exports failed a test: stalled readers kept those few backends, and the rest were refused. They now queue apart at the gateway only.

## Known gaps

- A statement is known to be large only once one of its results was. The first wave of them queues with the short ones.
- Other programs on the same cores look like overload, and bring the limit down towards 16.
- When rows and not processors are the bottleneck, admitted transactions wait up to about 1.6 s, by design.
- With 50 ms added to each flush, backends and admission kept the prepared transactions to 140. A delay on the links, which could allow thousands, was not tried.

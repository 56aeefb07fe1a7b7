# Admission: wait at the gateway, and refuse late

*The shared window and the limit on convoys are gone. Each shard now has one window: see [attempt](attempt.md#admission). When refusals begin is in [overload](overload.md).*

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

The last column should be constant, so it shows the noise. Pacing works, but the default misses the aim of half again on so small a cluster: four exports at 16 MiB a second take over half a core of the 1.1 that were spare. I kept it because the main job needs 100,000 rows a second from each, about 13 MB.

Sending results of 256 KiB through the shards' quarter share for exports failed a test: stalled readers kept those few backends, and the rest were refused. They now queue apart at the gateway only.

### Idle priority for their backends: built, and taken out

Commit 3880984 put an export's backend in `SCHED_IDLE`. To get past a machine whose speed kept changing, one run switched between three settings every five seconds, five times over. The main job ran at 1,200 statements a second on 3 cores.

| export's backend | median of each second's p99 |
| --- | --- |
| No exports (its own run) | 16 ms |
| Usual priority | about 95 ms |
| `SCHED_IDLE` | about 90 ms |
| And its autogroup at nice 19 | about 45 ms |

The idle class alone did nothing, because each backend calls `setsid` and so competes as a group of its own. With both, exports still read 110,000 rows a second beside a closed loop. But that is a weight of 1.5% beside other programs that saturate the cores, and a starved backend may hold PostgreSQL's internal locks. That risk, which is reasoned and was not seen, seemed worse than the miss. The commit that took it out blames it for a stalled test, which turned out to have another cause. Giving the priority back whenever an export falls behind was not tried. The client also checks the exports on the thread that times the sale, which is some unmeasured part of these figures.

## Refusing below capacity

The design above (to commit 5c8b2e5) refused 0.4% at a rate that the cluster held, and 27% at 64 shards with a fifth of the cores idle. From reading it, and from logs of the limit on 8 shards:

- One limit served all shards, and any one shard's queue lowered it. Among 64, some shard nearly always has a queue.
- The limit fell for as long as a backlog stood, so it was at its floor just when the backlog had drained.
- A node in the batch class waits for a processor well below full load, and called that saturation.
- Refusals began after 100 ms of a crowd, and any one overdue transaction kept them on. After an overload, a closed loop of 64 sessions went on being refused.

Now each shard has a window, and congested ones share another. No window falls below the recent peak rate times 20 ms (60 ms for one shard's). Saturation needs processors that were idle less than an eighth of the time. What 64 shards then showed is in [many-machines.md](many-machines.md).

| `pellbrook --exports 0`, 3 cores | before | after |
| --- | --- | --- |
| 200 sessions, statements a second, run alternately | 5,012, 4,417, 5,426 | 5,180, 4,544, 5,076 |
| Their multi-shard p99, ms | 414, 397, 352 | 307, 324, 295 |
| 2,000 sessions, refused in 6 s | 20,126 | 0 |

The long tail at 200 sessions was not the queue. It was interactive checkouts that lost a conflict and ran again: each of their steps waits behind all that is in flight, so a wider window lengthens them and they collide more. At 30, 15 and 8 ms for each transaction, multi-shard p99 was 532, 287 and 219 ms.

A closed loop and an open one whose sessions are all busy look the same from the gateway. Only the size of the crowd and its wait can decide, hence the two thresholds. Windows for single shards alone were only reasoned about: on shared processors a closed loop would gather at whichever was narrowest.

What went wrong on the way:

| attempt | result |
| --- | --- |
| The shared window counts every shard, and narrows when most are congested | In the model, a healthy shard that was kept out gave no reports, so the majority stayed against it. Its p99 was 1.45 s. |
| Windows double when congestion has not been seen for 250 ms | One lull at ten times capacity let 300 in, and admitted p99 was 1.75 s. They now grow by a quarter, and under overload only slowly. |
| Retries after a failover skip the gate, as they always had | Once, at 300% load, they took every backend of two shards: 15,930 retries, and four seconds with no commit. They now return in turn. |
| The newest go first only from 400 waiting | Admitted p99 303 ms in a step to 300%, against 170 ms from 100. |

Refusals are no longer rationed. Their p99 in a standing overload went from 590 ms to between 160 and 420 ms. A refusal costs the gateway about 100 µs here, a third of it in system calls, so at ten times capacity they take about an eighth of the cores that gateways share with shards. Goodput was 81, 81, 88, 96 and 96% of the next or last closed loop's. One of the 96s flatters, since its closed loop was itself being refused.

## Ten times the load, on cores enough

These runs had the servers on 24 cores and the client on 8, with 8 shards, 8,000 sessions and 31,000 transfers offered a second. I expected the cost of refusals to be the bound. But a third of the cores were idle. A gateway keeps only as many threads as it fills ([wake-ups.md](wake-ups.md)), so each of an admitted transaction's round trips queued behind refusals.

| goodput, of a closed loop's just before | 10,000 rows a shard | 1,400 |
| --- | --- | --- |
| Commit 2eaf754 | 82% | 56% |
| Refuse the overdue at each arrival, and not in a burst every 25 ms | 70% | 48% |
| That, and 2.5 threads for each busy one | 89, 87% | 92, 79% |
| Those, and windows of 35 ms in place of 20 | 89, 89% | 79, 84% |
| Only the threads, and only while refusing (kept) | 92% | 92% |

The last row is 73% and 84% of the closed loop that ran just after it, which is how much the machine varied. The host also took more time from the first two rows than from the others. Four runs at commit 04cac9c gave 71 to 84% of the loop before, and 58 to 78% of the one after.

Refusals were not made cheaper. In a profile, a third of the gateway's time was in system calls, since a refused batch is two round trips with its `ROLLBACK`. Routing its eight statements was about an eighth. [Blind retry](variants/blind-retry.patch) kept 8% of its peak at three times the load.

## Exports on cores enough

The same machine, at 60% of a closed loop's rate, with four exports at full speed and a stalled reader. Each figure is p99 with exports over p99 without, in runs of 7 s.

| design | on one shard | on several | rows a second, each | busy cores |
| --- | --- | --- | --- | --- |
| As it is (kept) | 1.73, 1.57 | 1.71, 1.54 | 390,000 | 13.9 |
| Halve the pace that strain leaves, and raise it five times more slowly | 1.71, 1.26 | 1.60, 1.39 | 270,000 | 13.7 |
| `cores.Spread()` in `Run.pace`, for spare gateway threads | 1.29, 1.22 | 1.34, 1.20 | 250,000 | 15.2 |

Two more pairs are left out, since the run without exports was the slower one, and the second row's second pair had a slow baseline too. With the exports in a client of their own the ratio was 1.2, in one run.

So the sixfold rise above was a shortage of processors. What remains is mostly the gateway's threads, since a like pace without them did not help. Spare threads meet the aim, but cost a tenth more processor time for fewer rows. The main job always has exports running and is judged for each core, so they were left out.

## Known gaps

- A statement is known to be large only once one of its results was. The first wave of them queues with the short ones.
- Other programs on the same cores look like overload, and bring the limit down towards 8.
- When rows and not processors are the bottleneck, admitted transactions wait up to about 1.6 s, by design.
- Behind links of 50 ms each way, about 1,800 transactions were prepared at most, and admission refused the rest of the load. Which limit did so was not looked into. With 8-shard transactions, goodput was also low for four seconds after the failover.
- Refusals begin only after a second. On a fast cluster every session is waiting by then, so nothing newer arrives and the old are served: admitted p99 was 1.2 s in a step to 300%, where a slow cluster had 170 ms. Refusing sooner when thousands wait was not tried.

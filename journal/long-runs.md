# What makes the stalls of a run of ten minutes?

## The problem

Eight shards hold twice the rate for 20 s that they hold for ten minutes. Two earlier runs had both stalled from about 300 to 328 s, and one for 50 s more while a gateway served alone.

## Method

The eighth shape at 13,000 statements a second, with four exports, a gateway killed at 200 s and a primary at 400. `perf` sampled the servers' ten cores 99 times a second, with stacks. [A script](long-runs/timeline.py) lays the samples beside each second's late checkouts.

There were two such runs, on the code before these changes and with only the third. **Tests kept the machine's other 16 cores busy, and the host stole up to 2.4 cores.** So the runs show causes and no gains. Neither held.

## Where the time goes

These are two calm minutes of the first run, with one gateway. The limit is the [skeleton's](roofline.md) 218 µs.

| | Cores | µs a statement | Its largest parts, in cores |
| --- | --- | --- | --- |
| PostgreSQL | 3.36 | 258 | Running plans 1.02, starting them 0.34, `fdatasync` 0.29, replay 0.14 |
| The gateway | 1.89 | 145 | Sending 0.47, Go's scheduler 0.24, the spill file 0.05 |
| Primaries' nodes | 1.41 | 108 | System calls 0.59, the core 0.23, sending WAL 0.11 |
| Standbys' nodes | 0.51 | 39 | |
| Meta nodes, kernel threads | 0.22 | 17 | |
| All | 7.39 | 568, or 2.6 times the limit | 2.6 cores idle |

**Outside any stall, lateness follows the idle time.** Seconds with 2.8 idle cores or more seldom had 1% of their checkouts late, and those with under 2 mostly had 5 to 30%. The same load left 1.3 to 3.5 idle as the host's speed drifted. So at this rate a margin of a tenth decides a run.

## The stalls

| Stall | What the samples showed | Change |
| --- | --- | --- |
| All shards checkpoint at once | Checkpointers took 0.7 cores, two thirds of it on standbys, and the disk wrote 880 MB a second. The backlog lasted 35 s. | Staggered checkpoints |
| The primary's kill | The successor had started within 0.2 s, and then took 1.1 s to be announced. In both runs it served after about 1.5 s. | A young nest roams |
| A hiccup grows | A backlog reaches backends that have no plans. Planning, page faults and the page guard went from 0.15 cores to 1.3, just when none was idle. | None |
| The host | From 0.5 stolen cores on, 13,000 is an overload. | None |

### Checkpoints

Evenly written shards reach `max_wal_size` in the same seconds, and do so for ever. A primary's checkpoint is spread over its whole cycle. But a standby's restartpoint begins just as the next checkpoint does, and is paced by a fifth of the WAL, which the pages' images then fill in half a minute. The first one writes all that was loaded: 470 MB on each of 16 standbys.

With a limit of 1 GiB that falls at about 300 s of this shape, which fits both earlier stalls. **That is arithmetic.** What I saw was the same event at 107 s, brought forward because the shared disk ran short and the limits fell.

| Option | Verdict |
| --- | --- |
| Spread restartpoints over the whole cycle | One would always be under way, and a new primary must first finish it. Reasoned only. |
| Vary `checkpoint_completion_target` | It moves the checkpoints' starts, but all still end together, and so the restartpoints coincide. Reasoned only. |
| A limit so large that ten minutes have none | It would only hide the stall from this benchmark. |
| **Each shard's limit is up to a third less, by its number** | Chosen. The default rises to 1.5 GiB, so that no shard checkpoints more often than before. `checkpoint_timeout` is drawn too. |

It costs up to 512 MiB of WAL on each member, and half as much again to replay after a crash. A young cluster also makes new segments for longer before it recycles any.

### The kill

A new primary takes a free home for its nest. On its predecessor's machine the only free one is the predecessor's, where its backends are unmapping the shared buffers. That took 1.4 s of the processor, and each had as much weight as the node. A nest borrows only if its own work fills it, and this one got 2%.

A nest now roams for its first 2 s. The time from the barrier to serving was 1.20 and 1.10 s before, and 0.11 s in one run after, at scale 0.06 and 11,000 a second. [An earlier trial](recovery-time.md#the-backlog-on-a-new-primary) had found nothing in this, but then the old primary's backends were not all on one processor.

### The spill file

Nearly all of an export's rows are fetched ahead through the disk. Each 4 KiB took two writes and two reads, with a length before it. Messages have their own lengths, so a frame is now written whole, and a long backlog is read in pieces of up to 64 KiB. By the profile that is at most 0.04 cores of the gateway. It has no timing of its own.

## Whole runs

The eighth shape at 12,000 a second for 400 s, with four exports, a gateway killed at 130 s and a primary at 370. 4b03981b and 3887375d took turns on one machine that ran nothing else. The latter has these changes, and [those for crowded machines](crowded-machines.md). Nothing was refused or abandoned, and every answer and invariant checked out.

| Build, in the order run | Time that the host took, s | Holds | Single-shard and multi-shard p99, ms | Late checkouts, % | Seconds' worth of them: in stalls, outside | The longest stall | Failover, ms | µs a statement |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4b03981b | 17 | Yes | 25, 49 | 0.94 | 1.9, 1.9 | 2 s, at a kill | 760 | 582 |
| 3887375d | 3 | Yes | 24, 42 | 0.62 | 1.7, 0.7 | 2 s, at a kill | 792 | 579 |
| 4b03981b | 8 | No | 229, 442 | 6.90 | 25.3, 2.1 | **269 to 298 s** | 1,004 | 624 |
| 3887375d | 2 | Yes | 22, 37 | 0.36 | 1.0, 0.5 | 1 s | 683 | 568 |
| 4b03981b | 45 | No | 631, 999 | 3.97 | 15.0, 1.0 | **311 to 326 s** | 1,327 | 586 |
| 3887375d | 21 | No | 27, 51 | 1.05 | 2.9, 1.3 | 3 s, at 15 s | 713 | 578 |

**The new build held twice, and missed once by a millisecond. The old one held once.** The old one's long stall near 300 s came in two runs of three, and in none of the new one's. That fits the checkpoints, but these runs did not record them. The host took more from the old build in each pair, which may explain some of the smaller differences. The goal of 15,000 for ten minutes was not run.

The figures before were of e6a29f07, at 11,000 for ten minutes: 36 and 82 ms with 4 s stolen, and over 3% refused with 1,096 s stolen.

## Wrong guesses

- **That dirty pages pile up.** The machine had 8 GB of them, and `cachestat` gave the cluster 0.1.
- **That exports make a cycle of 24 s in the load.** Seconds in which they fetch cost 0.3 cores more than those in which they do not, with 5.2% of the checkouts late against 4.0. The larger swings were the host's.
- **That a step of the new primary's start was slow,** since level 9 has added checks. All of them together took 0.2 s.

## What stands in the way

The cost of a statement. 15,000 a second would need about 480 µs to leave 2.8 cores idle, and the profile has no part of ours that is worth over 1%. Cold backends are the next stall. Each plans every statement six times, and `plan_cache_mode` cannot be set for one statement without a cost to all.

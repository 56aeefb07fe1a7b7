# Where does the time go when a primary changes?

Four complaints led here. Failover seemed slower than in 0.1.0. A switch under load ended in a rewind. A healed zone caused refusals. A slow zone or disk kept p99 at seconds. The figures come from virtual machines of 8 cores, which differ in speed by up to a factor of two; the current ones are in [failover](../docs/failover.md#how-long-it-takes) and [scale](../docs/scale.md#zones).

## It was not slower

Blocked replication had taken 5.3 s against 3.5, and a killed postmaster 0.3 s against 0.14. Those were a busy machine beside a quieter one. In turn on one idle machine, the two releases took 3.34 and 3.34 s, and 0.19 and 0.20 s.

## Handing over without a checkpoint

A primary that hands over must leave no WAL that its successor lacks, or it needs a rewind. A clean shutdown gives a known end, but writes a checkpoint first, while clients wait.

| Option | Why or why not |
| --- | --- |
| Allow the clean shutdown longer | Its time grows with the dirty pages, and has no bound on a slow disk. Reasoned only. |
| Stop at once, and send whole pages up to the last that looks current | The standby would acknowledge bytes that are no record. Reasoned only. |
| **Stop at once, find the last whole record, and send up to there** | Chosen. No data page is ever ahead of the WAL, so the old primary's crash recovery ends exactly at the fork. |

Finding the end needs the records' checksums: PostgreSQL writes whole pages, with whatever other backends have half copied into them. Our first version stopped at a segment switch, which every base backup leaves. A wrong answer here costs only a rewind, since the next fence compares histories as before. A node whose postmaster has died does the same.

The price is crash recovery on the old primary, 0.7 s under load. With one standby away the election waits for that, and such a switch took 1.2 s. So the clean shutdown is still tried in that case.

## The barrier

Between machines the barrier took 280 to 400 ms, more than all else in a switch.

- **Batched replay paused the standby as it attached.** Its first look at the received WAL always counted as busy, and the switch of timelines then waited up to 200 ms. Batching now begins after a second.
- The service starts while the standbys attach, and only the recovery of prepared transactions waits for the barrier. `start` went from 50-160 ms to 10-50 ms.
- Members stretched their 128-bit password 4,096 times at each login. Once is enough. This was not timed by itself.

It now takes 110 to 350 ms there. What is left is about 14 round trips of the receiver's, and two fetches of the current segment from its start. Not built: promoting while the old lease runs out, which would take that time off a kill but changes what a report promises.

## The backlog on a new primary

At 80% of the highest rate, the reads and writes of 0.8 s meet a primary with no backends. In the next half second almost nothing commits. We guessed wrongly four times.

| Suspect | What we saw |
| --- | --- |
| Cold caches | No backend waited for a read, though the data fitted in memory. |
| The checkpoint after a promotion | It ends when commits begin, but no backend waited for the WAL meanwhile. |
| Too few backends: start 24 at once | Back under 50 ms after 2 to 3 s, as without. |
| No statement is known to be quick yet: presume that all are (in a commit of its own, "Let a new primary batch its backlog of reads") | The same. Half of those reads were handed back after 50 ms. |

The node's thread ran for 55 ms of every 200, and was runnable for the rest. Letting a new primary use every processor did not help either: the machine was 70% busy, and the backlog is simply work. What did help was the shorter outage. One real fault turned up: a read's wait for a backend counted as its own time, so while there was a queue no statement could become quick.

## Rewinds

After a cut of 20 s, four rewinds took 13 to 15 s and filled the machine's network; its gateway served a quarter of its clients until they ended. `pg_rewind` copies all of its source's `pg_wal`, and `min_wal_size` keeps that full of spare segments. It has no option to leave files out. But its connection passes through the source's node, which now narrows the query that lists them, and the member keeps the segments from before the fork that it has already. If a later `pg_rewind` words its query differently, it only copies more.

The standbys in a healed zone also restarted their PostgreSQL as "stuck", since the primary had counted the cut against them.

## Leaving a slow zone or disk

- **Four rounds in a row** had to find the primary slow and the standby quick, so one noisy round began the count again. Three of 22 primaries stayed for over 30 s. Now the least of each part over four rounds counts.
- That made a busy disk (14 to 20 ms against 1 to 2) look slow, and three primaries moved for nothing. The first 30 ms of a write are now ignored.
- **The checkpoint before the handover** stopped all commits on a capped disk, and p99 was 6 s. It is no longer needed.
- **A switch while the third member was restarting on that disk** left the shard without a primary for 5 s, since the old primary abstained and the third could not report. A slow primary now stays unless both standbys follow: with only one, it would be on the path of every commit anyway.
- **Spreading without a member that would soon be back** made 11 moves where 4 were needed, one of them undone after 5 s. Such a plan now waits for 45 s.

Three shards on machines of one core, saturated for 70 s, moved no primary.

## Towards 1,000 machines

| What grew | Now |
| --- | --- |
| Any change of the topology ended every call to a home or to shard 0. With hundreds of shards changing, a call could be ended for ever. | It ends only with that shard's term. |
| Every node watches every shard, so a zone's failure costs the meta nodes the square of the cluster in answers. | A watcher pauses 0.4 ms for each shard between answers, and a standby 10 ms, which bounds their rate. The records sent still grow with the square: about 50 MB when a third of 280 shards fail over, by reckoning. |
| Shards that had asked each other once stayed linked. | A link that is idle for 30 to 60 s closes. |
| The planner made a whole plan every 2 s while a machine was down: 0.14 s at 280 shards, on shard 0's one thread. | It first looks for a single gain. |

We started 280 shards of 3 as processes on three machines of 8 cores, far more than they can carry.

- The first try never came up. Two meta nodes, starved beside 280 runs of `initdb`, took their own etcd for deaf and ended themselves. That watch has since [gone](bugs/meta-out-of-descriptors.md).
- The second was whole and even after six minutes. Every shard is founded by its first member, so one machine made all 280, and then 190 moves at once swamped another: 35 of its primaries stepped down. A machine now takes part in 12 at a time, which was not measured again. Founding by turns was not built.
- Loading it failed. Each of 24 `COPY` statements starts a backend on every shard, the load average passed 200, and primaries stepped down for want of a standby's answer. So on machines as crowded as these, load alone does cause elections.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### How long it takes

The longest time between two commits, as clients of a gateway see it. None of them saw an error.

| What happens to the primary | Median | Worst | Median in 0.2.0 | Worst in 0.2.0 |
| --- | --- | --- | --- | --- |
| Its node is killed, and no connection is refused | 0.78 s | 0.89 s | 0.74 s | 0.87 s |
| Its PostgreSQL is killed | 0.18 s | 0.22 s | 0.18 s | 0.21 s |
| Its node is paused | 1.14 s | 1.21 s | 1.12 s | 1.18 s |
| Its PostgreSQL is paused | 0.69 s | 0.73 s | 0.67 s | 0.69 s |
| Its replication is blocked | 3.35 s | 5.28 s | 3.47 s | 5.46 s |
| Its node gets SIGTERM | 0.16 s | 0.21 s | 0.14 s | 0.18 s |
| `sluice switch` | 0.16 s | 0.17 s | 0.14 s | 0.19 s |

Each build (515217b and 0.2.0) ran `go test ./test/failover -run none -bench Outage -benchtime 3x` three times, in turns, and the median is that of the three runs' medians. Four clients wrote, on an otherwise idle virtual machine of 32 AMD EPYC cores, PostgreSQL 15. A killed node's time varies by 0.2 s with where in its lease it dies. Scale has the times of cuts between machines.

The first row is of a build that always waited for the lease. A killed process's machine usually refuses connections, which ends that wait. Under the main job on 8 shards, the new primary then served about 0.3 s after the kill at 8,000 statements a second, and 0.5 s at 12,000 ([one run each](warm-failover.md#the-whole-job)).

These were last measured on 0.1.0, at the median: a primary that is cut off takes 1.2 s, one that can send but not receive 1.4 s, and one that no gateway can reach 3.6 s. A disk that hung took 3.75 s once.

A standby that is behind with its replay, or in the middle of a restartpoint, adds the time that it needs to finish. The size of the data adds none:

| Three runs each, s | 1 GB | 10 GB |
| --- | --- | --- |
| The primary's node is killed | 0.87 to 1.00 | 0.70 to 1.02 |
| The same, just after a standby has been slow during an update of 50 MB | 0.90 to 0.97 | 0.77 to 0.92 |
| All three are killed and started, seconds after a checkpoint | 1.81 to 2.35 | 1.89 to 2.33 |

That is `go test ./test/failover -run none -bench LargeShard -benchtime 3x -size-mb 10000 -timeout 30m`, on four cores of a busy machine with the files in memory. The former primary's return does take longer with more data.

On 0.2.0, a switch under `pgbench -N` with 64 clients took 0.31 s on 8 cores. Under the ticket sale at 80% of its highest rate, with a primary and one of three gateways killed at once, p99 was back under 50 ms for the transactions due 2 s later in five runs of six, and 3 s later in the sixth (4 shards of 3 on six cores, 1,000 sessions).

### What a fault costs others

| case | measured |
| --- | --- |
| A killed gateway's locks are free after | 16 ms at the median, 19 ms at worst |
| A paused gateway's locks are free after | 3.3 s at the median and at worst |
| p99 on other shards, before and while shard 0 has no primary | 11 ms and 14 ms; 8 ms and 16 ms on a slightly earlier build |
| The same for another shard, on that earlier build | 8 ms and 23 ms |

Each figure is of six faults on 0.2.0, on an otherwise idle virtual machine of 8 AMD EPYC cores that ran the whole cluster: `go test ./test/audit -run none -bench . -benchtime 6x`. The load in the last two is 400 transactions a second on 3 shards of 3, while 160 other sessions wait for the lost shard. Failover has the times of that shard itself.

A commit in doubt holds up only the keys that it wrote, until its home is back. `LOCK TABLE`, and DDL that creates, alters, renames, indexes, truncates or drops unpartitioned tables, hold up those tables. So do `COMMENT`, a `GRANT` on tables and a new view. One whose reach is not known, as with other DDL or dynamic SQL, holds up the whole shard.

All three machines of a cluster lost power at once, three times in one ticket sale of 9,000 statements a second, with every unsynced write dropped. No acknowledged order was lost, and 799 lookups were answered rightly (dadde61).

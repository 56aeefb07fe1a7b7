# Background work at the peak

## The problem

A checkout makes over a hundred hops in a row, and each waits for whatever has its processor. Which of the work that no client waits for gets in the way, and how can it give way and still finish?

## What there is

We sampled the main job on three crowded cores, with the files in memory. The first two columns are of 2 shards at 2,000 statements a second for 20 s, once each. The last is of one shard, with the data and the rate of an eighth of `--scale 0.125` at 18,400 a second, for 200 s and two checkpoints.

| Share of the servers' processor time | Before | After | One shard, after |
| --- | --- | --- | --- |
| The scrub, on all members | 4.6% | 0.5% | 0.3% |
| Measuring files, and checkups, in the nodes | 0.7% | 0.4% | under 0.1% |
| Replay | 1.5% | 1.4% | 1.8% |
| The standbys' trackers | 0.2% | 0.1% | 0.3% |
| Checkpoints and restartpoints | | | 0.5% |
| Autovacuum | | | 0.1% |

So the scrub was most of it. Under load every large file has changed, so it read all the time, at 1% of a processor on each of 24 members. It also worked in bursts of 5 ms at each pulse, or of 200 ms that it had saved up, on a primary's only thread.

## The decision

A member is **busy** once its WAL has grown by 16 KiB in each of four pulses in a row. The processors' load would be the more direct sign, but standbys do not measure it, and a primary's one thread is held up on an empty machine too. A peak of reads alone is not noticed.

| | Otherwise | Busy |
| --- | --- | --- |
| The scrub | 1% of the time | 0.2%, a millisecond a pulse, with nothing saved up |
| The files' sizes | every second | every 5 s |
| A checkup | every 20 s | every minute |

These only find damage that nobody has met, since the [guard](page-guard.md) judges each read and [each removal](missing-files.md). So a member without the guard is never busy. Nor does the scrub's first round give way, from which pages get their bounds, or a pass that a copy waits for.

### What it gains

On an idle machine of 32 AMD EPYC cores: 8 shards of 3 on ten cores, `--scale 0.03`, 2,500 sessions at 14,000 statements a second for 30 s, with the files in memory. The two builds took turns. An unguarded cluster ran beside each as a control, since it is never busy.

| | Never busy | Its control | Giving way | Its control |
| --- | --- | --- | --- | --- |
| CPU, µs a statement | 534; 534; 530 | 532; 537; 524 | 520; 524; 511 | 520; 529; 517 |
| Multi-shard median, ms | 13.4; 12.9; 12.2 | 14.2; 13.8; 11.4 | 10.9; 11.0; 9.6 | 12.0; 12.7; 11.1 |
| Multi-shard p99, ms | 70; 67; 86 | 88; 93; 67 | 78; 53; 43 | 77; 80; 62 |

The control gained too, so of the 2.7% only about 1% is sure, which is less than the samples had promised. The median fell by about a tenth against its control. The p99's gain is within the noise. Runs of minutes at `--scale 0.125` were not made.

## Standbys made new WAL segments a third of the time

The log of that long run showed it. In each cycle a primary recycled all 67 segments, and a standby removed 22 or 23 and had to make as many anew. Those are sparse files, whose every flush allocates blocks. On ext4, a flush of 4,000 bytes took 522 and 596 µs at the median there, against 245 and 251 in a recycled segment, and twice as long at the p90 and p99 too. Each commit waits for such a flush.

PostgreSQL keeps spare segments up to `max_wal_size` past the last redo point, which lasts just until the primary's next checkpoint ends. But a restartpoint can only begin then. So a standby's limit is now a quarter higher, for as much more disk. Under steady updates at `--max-wal-mb 256` it makes 0 or 1 segments of 33, where it made 11. The effect on the main job's p99 was not measured.

A change of timeline still removes all but ten spare segments, on every member. So the first two cycles after a failover make new ones.

## Weights do not help

The plan was a low weight for replay, checkpoints, vacuum and exports. An earlier trial on the main job had found that within the noise, and [a small program](background-work/hops.c) shows why. Two processes pass a byte to and fro three times, every 1.5 ms, beside a third that never sleeps, all on one processor. The kernel is 7.3, with 250 ticks a second.

| The two | The third | Median, µs | p90 | p99 |
| --- | --- | --- | --- | --- |
| Batch class, as nodes and backends are | absent | 413; 418 | 423; 457 | 454; 1,934 |
| | as they are | 2,127; 3,264; 3,367 | 3,306; 6,063; 6,185 | 3,331; 6,613; 6,702 |
| | at nice 10 | 2,545; 2,898 | 5,234; 5,704 | 6,707; 6,703 |
| | with slices of 0.1 ms | 1,888; 2,006 | 3,525; 3,627 | 3,549; 3,683 |
| | in the idle class, at nice 19 | 2,563 | 5,424 | 6,598 |
| | in the idle class, and in their session | 420 | 440 | 696 |
| Normal class | as they are, but for its class | 411 | 3,026 | 5,793 |
| | at nice 10 | 413 | 448 | 2,475 |

A process of the batch class preempts nobody, so it waits for the next tick whatever the other's weight. It does preempt the idle class, but only within its scheduling group, and each of PostgreSQL's processes makes a session, and so a group, of its own.

Two ways would work, and neither was built.

- **The idle class, with all processes in one control group.** An unprivileged process cannot leave that class again, so nothing would bound how long replay or a checkpoint takes on a full machine.
- **The normal class for nodes and backends,** with the rest at nice 10. The batch class [saves about 12% on writes](wake-ups.md), and all that this could move out of the way is under 3%, exports aside.

## Left as it is

- **Checkpoints.** A primary's are spread over nine tenths of their interval. A standby's take a fifth, so that a failover seldom meets one. What that costs on a disk that many members share was not measured.
- **Huge pages for the shared buffers.** A trial with a preloaded library saved 3% of all processor time. `MADV_COLLAPSE` needs the mapping aligned, and Linux aligns shared memory only where the operator has allowed it huge pages. Then, or with pages reserved, PostgreSQL gets them unaided.

## The kernel's writeback after a load

At scale 0.125, 15 s into a run on freshly loaded data, the disk wrote 1.6 GB a second for 5 s. A write took 3.3 ms where the run's mean was 0.2, and 3.7 s worth of checkouts were late, three quarters of them waiting for durability. No checkpointer was busy. So I took it for the pages that the load had appended on 24 members, which Linux keeps for half a minute.

`backend_flush_after` does not cover extending a file. So after each 16 MiB of WAL a member starts the writing of whatever its files have grown by. It does not wait, since a wait would consume an error that PostgreSQL's next sync must see.

In one pair of runs, the kernel had 2,784 MB of dirty pages as the measured time began, and 357 MB with this. That run of the old build had no burst within its 90 s, so the pages do not simply expire after half a minute, and the first burst's trigger is not known. Without those pages, the busiest 20 s of ten minutes wrote 111 MB a second.

In those ten minutes, at 8,000 statements a second, checkpointers took 1% of one core, replay 10% and autovacuum under 0.5%. The slowest audit took 135 ms. Nothing more was built to make those give way.

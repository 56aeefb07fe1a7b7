# How does a node explain its own stall?

## The problem

Long runs had stalls of 1 to 4 s on one shard, and one of 27 s. The [trace](trace.md) names the wait that was longest, but only as a sum, and nothing told the host, the disk and our own code apart.

## The design

Once a pulse, a gateway or primary that has work reads counters which exist anyway: its answers, the late ones by their longest wait, its threads' times, and the machine's. It keeps 3 s of them.

- **A stall is judged against those seconds.** So slow statements and a standing overload log nothing, and there is no threshold to set.
- **Answers that stop prove nothing,** since the load may have ended. The record is written only once late answers follow, or the pulse itself was late.
- **A primary looks while the stall lasts.** When its answers fall to a quarter, it asks `pg_stat_activity` and the kernel what each process waits for. Afterwards nobody could tell.
- **It goes to the log,** and not to a file of its own. The disk may be what stalls, and the log's writer already copes with that.

Go's flight recorder was left out without a trial. It traces every switch of a goroutine, all the time, and sees neither PostgreSQL nor the disk nor the host. `/debug/pprof/trace` is still there for a stall that the record blames on the node itself.

## What it has shown

**On a quiet machine the main job's tail is not made of what this record calls a stall.** In three runs of a minute at 12,000 statements a second, no node logged one. The late transactions came in bursts of 0.1 to 0.3 s, too short for it. So [a script](variants/spread-periodic-work.patch) looked closer.

### Method

Eight shards of 3 and two gateways on ten of 32 quiet AMD EPYC cores, scale 0.04, 2,500 sessions and one export. Each run has a fresh cluster, and lasts 60 s. The client prints each late transaction, and those due within 50 ms of each other make a burst. `perf` samples every core 400 times a second, and the disk's and the scheduler's counters are read every 40 ms. For each burst the script gives the processes and functions that ran more than usual. Its own cost is in all figures, and was not measured.

| At 12,000 statements a second | Multi-shard p99, ms | Single-shard | µs a statement |
| --- | --- | --- | --- |
| 961b8715 | 71; 49; 44 | 30; 22; 21 | 615; 595; 590 |
| a6a8698c | 38; 38; 51 | 17; 18; 20 | 577; 582; 579 |

Every check passed, and nothing was refused.

### The causes

A run may have 400 late multi-shard transactions. The newer build had 149, 122 and 402. The cores were 70% busy on average, and about 90% in most bursts. `link` was the longest wait of half to two thirds of the late ones, which here means a node that waits for a processor.

| Cause | Seen as | Its largest burst in each run |
| --- | --- | --- |
| **Checkups** | The members started together, so all standbys check in one second, and all primaries in another. Each takes 40 to 70 ms in the node, and about as much in new backends. | 48; 16; 78 |
| **Autovacuum's `ANALYZE`** | The shards at once, every 30 s, with up to 120 ms each. | 21; 17; 6 |
| **A gateway's collection** | Marking, with the gateway's seat full while other cores idle. | 3; 6; 47 |
| **The disk** | Twice in one run, 100 and 260 MB were written at once, and a write took 2 to 3 ms in place of 0.1. Pools then grew by 55 backends. | 0; 0; 158 |
| **The audit** | All shards' backends, for 0.1 s. | 9; 5; 6 |

The older build's worst burst, of 373, was an `ANALYZE` on all shards too.

These are coincidences in time. A checkup was told by its period, and by the node's own backends starting.

### Three changes, tried together

**They are not in the product, and did not hold the p99.** Each checkup comes up to a quarter early, at random. Each member draws its `autovacuum_naptime` from 20 to 40 s. A gateway collects at 65% of its room for garbage, not 90%, since Go may start at 70%.

| At 14,000 statements a second, in turn | 124336d6 | With the changes |
| --- | --- | --- |
| Multi-shard p99, ms | 57; 76; 52; 53 | 42; 81; 52; 1,294 |
| µs a statement | 545; 534; 523; 519 | 534; 534; 524; 618 |
| Late multi-shard transactions, of 460 allowed | 737; 842; 505; 519 | 186; 1,163; 496; 21,341 |
| In bursts with the node's own backends | 297; 581; 188; 332 | 59; 889; 79 |
| With autovacuum | 103; 69; 184; 52 | 11; 22; 28 |
| With a collection | 78; 58; 70; 83 | 31; 37; 6 |
| With a slow disk | 0; 3; 0; 0 | 0; 78; 323 |
| Collections that the runtime began | 6 of 16 | 0 of 18 |

In the last run the host stole 14 s of the servers' processors, against 0.2 s at most in the others. It refused 2,722 transactions, and is left out of the rows by cause. No run had a wrong answer. A burst counts under its first sign, so a long one tends to land on the node's backends.

- **Spreading autovacuum and collecting earlier each seem to work.** A collection that the runtime begins stays on the gateway's seat, and made 31 transactions late on average, against 10.
- **The largest bursts are one shard running away.** One primary's backends use 150 to 640 ms more than usual, 29 to 49 processes start, and admission holds others back. Three such bursts had 281, 404 and 504 late. My reading is that a small delay grows the pool, whose cold backends then prolong it. That was not tested, nor is it known what began the one of 404. Another, of 390, had busy backends on several shards and few starts, and is unexplained.
- **The disk's bursts came in the first 7 s.** In one, the kernel's dirty pages fell by 254 MB. They are probably the load's, but who flushed them was not seen.

### What to do next

[Chores](chores.md) and [the real shape](real-shape.md) have what came of these.

1. Keep a pool from growing while its nest's processors are full, and count starts in each burst again. Try it against a cold start and a failover, which [need the growth](fixed-costs.md#the-pool).
2. Time the three changes singly, in runs of several minutes. In one minute each cause comes only once or twice.
3. Make a checkup cheaper, or pace it as the scrub is.
4. Find who flushes after a load.
5. Run ten minutes at the full scale, with checkpoints and kills. None of these runs had either.

### Wrong guesses

In the runs at 12,000, no checkpoint was logged, the host stole under 0.06% of the time, and the client never queued a late transaction of the listed bursts for 10 ms. The hot set moves at 30 s, and no listed burst was then. [Averages](background-work.md) had cleared autovacuum, at 0.1% of the machine. What counts is that it all comes at once.

On a disk that other clusters used too, one run of 170 s logged 12 stalls of 0.5 to 1.5 s, and blamed the disk for ten. **The stalls of 1 to 27 s on one shard are still unexplained:** none came in these runs. The recorder's own cost was not measured.

## What it cannot see

A stall of under half a second may fall between two looks, and then has waits and shortages but no sight of PostgreSQL. Standbys and meta nodes keep no record: theirs show as `durability` on the primary, and `tick` on the gateways. `idle` and `stolen` are of the whole machine, even if the node may use only a part.

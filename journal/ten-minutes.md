# Why did ten minutes with two kills miss, with cores idle?

## The problem

The main job held 12,000 statements a second for two minutes with no fault. At scale 0.125, with four exports and with a gateway and a primary killed, it [missed even at 8,000](warm-failover.md#what-is-left-the-gateway-that-survives). About 5% of the checkouts were late for as long as one gateway served alone, while 3.7 of ten cores were idle.

Since then 10,000 has held once, for 500 s. **It then missed in a run of ten minutes on a busy host, and the aim of 18,750 is far off.** [Benchmarks](../docs/benchmarks.md) has the current figures.

## Method

Eight shards of 3 on ten cores, at scale 0.125, with 2,500 sessions and four exports. [Variants of one build](variants/ten-minutes-turns.patch) took turns of 1.2 to 2 s in random order. The patch also logs each checkout, collection, audit and export, so that late checkouts can be laid beside them. Turns leave out the kills and collections, and the audits unless a table is about them.

**Widest** is the median latency of the interactive checkouts of 13 statements or more. They make the p99, and their median is steadier than it. It and a turn's p99 are means over the middle half of a variant's turns. **Late** is the share of all its multi-shard transactions over 50 ms.

Two things move the figures more than most variants do.

- **The host.** A statement at 12,000 a second cost 594 µs in one run and 666 in another. That one had some wasteful variants, but its data also took half as long again to load.
- **A second cluster** on other cores of the same machine and disk. Beside one, 10,000 a second cost 760 µs, and 30 to 39% were late. Alone, 12,000 had 6% late.

So compare only the rows of one table.

## The cause: threads that were nearly full

A killed gateway does not come back, so its sessions stay on the other. That one then needs from one core to 1.7. [Thrift](seats.md) gave it the fewest Go threads that kept up, and those were 80 to 95% busy. That suits a closed loop. But the widest checkouts pass the gateway 40 times, and queue each time. Thrift waited for goroutines to queue for 2 ms, when half of that makes them late.

One gateway at 11,000 a second, beside a second cluster, with about eight turns each:

| Threads | A turn's p99, ms | Late | Idle |
| --- | --- | --- | --- |
| The fewest, as it was | 240 | 28% | 23% |
| 1.3 for each busy core | 127 | 16% | 23% |
| The fewest, with exports held to 16 MiB a second | 177 | 27% | 24% |
| 1.3, and the same | 109 | 12% | 25% |
| 1.3, and the same, and the gateway preempts | 106 | 13% | 23% |
| **2, and the same** | 73 | 9% | 24% |

One gateway at 12,000 on the slow host, with about seven turns each:

| Threads | Widest, ms | A turn's p99 | Idle |
| --- | --- | --- | --- |
| Two, on two seats | 113 | 188 | 27% |
| Those, and nothing else runs there | 104 | 162 | 25% |
| Two, anywhere | 95 | 157 | 23% |
| Three | 68 | 133 | 22% |
| Three, with no seats | 76 | 129 | 21% |
| Four, with no seats | 61 | 104 | 22% |
| Three, with no seats, and all nodes preempt | 56 | 80 | 21% |

## The decision

While over a tenth of the machine is idle, a gateway with work for more than one thread gets two for each core that it uses. So does one that nearly fills its only thread while three tenths are idle. That takes one period of 0.1 s, where thrift took four for each step. A full machine keeps the old rule, since there the threads' cost comes out of the shards' time.

Two gateways that each fit one thread gain nothing from a second. At 11,000 a turn's p99 was 72 ms with it and 59 without, and at 10,000 it was 41 and 42.

The rule's effect on a closed loop was not measured by itself.

## Where the late transactions are now

One run of 500 s at 10,000 a second, with the gateway killed at 170 s and the primary at 340. The build was 86e2b0c0 with the new rule, and the variants of the next section took turns in it. The p99 was 20 ms for single-shard transactions and 45 for multi-shard ones. Nothing was refused, and every check passed. A statement cost 676 µs, and 2.8 cores were idle.

Such a run may have 5 s worth of late checkouts, and had 3.3:

| Around | Seconds' worth |
| --- | --- |
| The gateway's kill | 0.36 |
| The primary's kill | 0.18 |
| Nine audits, of about 90 ms | 0.48 |
| The gateways' 28 collections | 0.19 |
| The starts of exports | 0.10 |
| The first five seconds | 0.03 |
| Other tenths of a second with over 10% late; cause unknown | 0.66 |
| No stall at all. Three in four are checkouts of ten statements or more | 1.34 |

Two gateways now fare worse than one, with 0.9% late before the kill and 0.6% from then on. Standbys prepare their spare backends in those first minutes, which may be why.

The gateway's kill is mostly the client's own work, since 1,250 logins each derive a key. `client` was the longest wait of 71% of the late ones. This run gave the client six threads, and earlier ones four, so the fall from 1.6 s is not the rule's alone.

**The next run did not confirm it.** Commit 9863beb2, which also has a new admission gate, ran that rate for ten minutes. It had a multi-shard p99 of 852 ms, with 5.7% late and 10,914 refused. One stall of 27 s, at neither kill, was 22.9 of its 34.2 s worth. The kills were worth 0.67 and 0.91 s. Its processors waited 122 s for the host's, against 3 s in the first run, but when is not known. So the host and the build cannot be told apart.

## What did not help

Two gateways at 12,000 on the slow host, with about eight turns each:

| | Widest, ms | A turn's p99 | Idle |
| --- | --- | --- | --- |
| As it was | 63 | 95 | 17% |
| Standbys, meta nodes and long statements keep off the seats | 59 | 89 | 18% |
| All nodes preempt | 56 | 94 | 16% |
| Backends leave the batch class too | 72 | 121 | 14% |
| Nests of two cores at least | 82 | 137 | 14% |
| Nests of eight | 82 | 119 | 13% |
| No epochs | 75 | 106 | 14% |
| No seats | 98 | 186 | 14% |
| No seats, and two threads each | 131 | 206 | 16% |

The second and third rows looked like small gains. In the long run, with 24 to 32 turns each, neither those ideas nor three threads for each core beat a widest of 27 ms. Nor did it matter whether a gateway that has three threads borrows more for a collection.

With an audit in each turn of 2 s, one gateway and 12,000 a second, and five turns each:

| The audit | A turn's p99, ms | Late |
| --- | --- | --- |
| As it is, with parallel workers | 90 | 6.0% |
| Without them | 69 | 7.4% |
| Without them, and in its nest | 71 | 4.5% |
| Without them, and off the seats | 63 | 3.9% |

That may be a gain of some hundredths of a second for each audit. It would have a node change a user's setting by its load, so it was not built on such thin evidence.

## Wrong guesses

- **That thrift's tries with one thread less did the harm.** [That patch](variants/keep-second-thread.patch) would have left the gateway two threads, and those are the worst rows above.
- **That exports are fetched ahead in bursts** of up to 1 GiB a second. Tenths of a second with over 200 MB a second made up 0.1 s of a run of 70, and holding exports to their slowest pace changed little.
- **That wider nests would pool the idle time.** They spent it instead.

## What is left

At 12,000 the cores are 76 to 83% busy. On the quicker host 1.1% of the checkouts were late outside any stall, which is over the limit by itself. Each kill was then worth 0.9 s, and an audit 0.1 s. So the bound is now the [cost of a statement](cheaper-statements.md).

- In the short runs, an audit and new exports began 5 s after the primary's kill. That stall was worth 0.4 s at 12,000, and over 2 s beside a second cluster. The new primary may be logging each page for its hint bits. That was not checked.
- `prepare` was the longest wait of 16% of the late checkouts. A young primary still [fills each new segment](replication.md#the-tail-new-segments) while commits wait, but those moments were not matched.

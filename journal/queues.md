# Who should go first in the main job's queues?

## The problem

The widest interactive checkouts have 19 statements. They are 2.5% of the multi-shard transactions, so they make the p99 without any stall. A browse waits in two queues and such a checkout in dozens, and both have 50 ms. So I tried to serve long transactions first, and to make short ones wait for company.

The aim was 18,750 statements a second on ten cores, with 110 µs for gateways and nodes together. **Both were missed.** At 16,500 those two take about 220 µs, and no whole run held the p99.

## Method

Variants of one build took turns of 0.8 s in random order, and the first 0.2 s of each were dropped. A figure is the mean of the middle half of a variant's turns. **That leaves the stalls out:** where a turn's p99 was 54 ms, the whole runs had 81 or more. Two variants' p99 must differ by about 15 ms to mean anything, and their medians by 1.5.

All runs had 8 shards of 3 and two gateways on ten cores, scale 0.03, 2,500 sessions, one export and 16,500 statements a second. Each variant had about 18 turns on six fresh clusters in the [first round](variants/queues-first-turns.patch), and 12 on three in the [second](variants/queues-second-turns.patch).

## Where the time went

| | A multi-shard transaction's mean waits, ms | | µs a statement |
| --- | --- | --- | --- |
| durability | 6.2 | backends | 166 |
| link | 3.3 | primaries' nodes | 120 |
| epoch | 2.6 | gateways | 103 |
| prepare, commit | 1.8, 0.5 | standbys' nodes, receivers | 22, 23 |
| backend | 1.5 | meta nodes | 19 |
| confirmation, client | 1.0, 1.0 | the rest | 9 |

The cores were 77% busy, and each gateway's thread 85%.

## The first round

| | CPU, µs | Single-shard median, ms | Multi-shard median | Its p99 |
| --- | --- | --- | --- | --- |
| As it was | 464 | 2.5 | 17.4 | 54 |
| **Standbys' nodes and receivers preempt** | 471 | 2.4 | 16.8 | 50 |
| Meta nodes preempt | 475 | 2.4 | 18.2 | 56 |
| No gap between beats | 468 | 2.5 | 17.3 | 51 |
| **Beats 2 ms apart, but at once from the fifth trip,** which hurries epochs too | 465 | 2.9 | 18.2 | 51 |
| The fourth trip hurries epochs, not the tenth | 479 | 2.8 | 16.5 | 59 |
| Every transaction hurries them | 509 | 3.7 | 18.0 | 82 |
| No epochs | 488 | 2.9 | 13.5 | 61 |
| Lanes leave every 3 ms | 465 | 4.4 | 17.8 | 62 |
| A lone read waits up to 3 ms for its link's next write | 462 | 3.3 | 17.7 | 59 |
| Reads are admitted together, every 4 ms | 460 | 5.2 | 17.0 | 59 |
| A lane keeps its backend | 471 | 3.1 | 20.0 | 65 |
| Only gateways run on their seats | 464 | 2.5 | 18.4 | 57 |
| Only gateways and meta nodes do | 462 | 3.0 | 17.9 | 62 |
| Standbys run on their primary's core | 462 | 2.7 | 20.1 | 61 |
| A nest borrows a home at 60% of its own, not 80 | 471 | 2.7 | 18.7 | 58 |
| Gateways poll without sleeping, and preempt | 479 | 3.2 | 18.6 | 68 |

## The second round

This began with both bold rows built in. The host was noisier.

| | CPU, µs | Durability, ms | Multi-shard median | Its p99 |
| --- | --- | --- | --- | --- |
| Neither | 467 | 6.6 | 19.2 | 73 |
| **Standbys preempt** | 468 | 4.9 | 16.9 | 57 |
| **That, and patient beats** | 461 | 4.9 | 17.0 | 52 |
| Patient beats 4 ms apart, and hurried ones 0.5 | 455 | 5.6 | 20.1 | 67 |
| In the gateway, new work yields, and long transactions' requests are written at once | 464 | 5.4 | 19.4 | 68 |
| Standbys, meta nodes and background work avoid the three busiest shards' cores | 463 | 5.6 | 19.0 | 78 |
| They avoid the seats too | 456 | 5.6 | 18.1 | 71 |
| A shard's own load sets its epochs, not the machine's | 471 | 5.1 | 17.6 | 63 |
| Epochs of 8 ms, which the sixth trip hurries | 449 | 6.2 | 19.8 | 58 |
| Primaries put their collections off | 469 | 6.2 | 21.0 | 83 |
| Meta nodes preempt | 471 | 6.1 | 21.4 | 81 |
| Gateways preempt | 457 | 5.6 | 17.7 | 56 |
| Primaries and backends have slices of 0.3 ms | 469 | 6.1 | 19.0 | 66 |
| Links and lanes each wait up to 2 ms | 457 | 5.3 | 18.0 | 59 |

## What was kept

**A standby's node and receiver preempt.** A flush wakes them four times in a row, each time behind whatever runs there. The batch class pays where work gathers meanwhile, and here the primary's epoch has gathered it already. This alone took 0.8 and 1.7 ms off the wait for durability in the two rounds, for 7 and 1 µs a statement. The node returns to the batch class when its relay ends.

**Beats are 2 ms apart under load, unless a client is in a hurry.** That saved 7 µs a statement in the gateways and meta nodes, and did nothing to the tail that stands out from the noise. The first form counted a transaction's trips. But a client that sends one autocommit statement after another would then get 500 a second, so the count is of a session's batches in a row.

I first let hurried beats go with no gap on a busy machine, where all had had 0.5 ms. The second round has that form. **It slowed the closed loop** of 400 sessions, in which every client is in a hurry:

| | Statements a second | CPU, µs |
| --- | --- | --- |
| Neither change | 25,100 | 358 |
| Both | 22,900 | 384 |
| Standbys preempt, and all beats are 3 ms apart | 25,100 | 360 |

So hurried beats have their old gaps again. That final form was not run on the ten cores, and what preempting alone costs a closed loop there is not known. On three cores all forms were within 6% of each other, which was the noise. The table does suggest that beats are why the [closed loop was slower](main-job-figures.md) than 55ffa9f's.

## Whole runs

Commit c875b12f, which has the form with no gap, ran 15,000 statements a second for 45 s on three fresh clusters. Nothing was refused. The build before was not run beside it.

| Single-shard p99, ms | Multi-shard | CPU, µs | The processors waited for their host's, s |
| --- | --- | --- | --- |
| 1,737 | 1,933 | 546 | 43 |
| 58 | 137 | 506 | 0.5 |
| 19 | 39 | 467 | 0.3 |

So that rate held once in three. In the second run `link` was the longest wait of 64% of the late multi-shard transactions, on all shards alike. I did not find its cause.

## Wrong guesses

- **Order inside the gateway** gained nothing. I had estimated 5 ms for the widest checkouts.
- **Making reads wait** saves at most 1%, as in [earlier trials](tail.md). A link carries about one request a millisecond, so little gathers.
- **Huge pages for our own code.** Linux had already mapped 40 MB of the program so.
- **Keeping other work off the busiest shards.** Linux's choice of an idle core does as well.

## What is left

- A gateway's thread would be 90% busy at 18,750 a second. Its profile is still flat, as are the node's and the backends'.
- Longer epochs save 12 µs a statement, for 3 ms of the median. That may pay at a higher rate.
- By Go's trace, a primary collects every 10 s, for 10 to 14 ms of its core. A gateway at 4,000 statements a second collected once in 40 s, for 44 ms.

## Beside 55ffa9f

Commit 3765e6a0 and 55ffa9f took turns on ten quiet cores, with 8 shards of 3 at scale 0.03, one export and no fault. Each run had a closed loop of 400 sessions for 8 s, and then 13,000 statements a second for 40 s.

| | 55ffa9f | 3765e6a0 |
|---|---|---|
| Multi-shard p99 at that rate, ms | 65, 64, 74 | 49, 39, 48 |
| Processor time a statement, µs | 605, 584, 604 | 557, 546, 548 |
| Closed loop, statements a second | 24,100, 23,200, 22,600 | 21,200, 22,500, 26,800 |

Runs of 40 s that barely hold are no ground for claiming that rate.

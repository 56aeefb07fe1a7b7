# Whose time can be spent, and whose must be saved?

## The problem

At 15,000 statements a second a browse takes 3 ms of its 50, and most checkouts 17. The widest interactive ones take 38, and make the p99 with no stall at all. So most transactions have time to spare for larger batches, and a few have none. [Earlier trials](queues.md) had 12 to 18 turns for each variant, and could not tell 15 ms of p99 apart.

## Method

[Variants of one build](variants/patience-turns.patch) take turns of 0.6 s in random order, and the first 0.1 s of each is dropped. Two clusters of 8 shards of 3 ran side by side, each on ten cores of a quiet AMD EPYC machine, and both on one disk. Each had scale 0.04, 2,500 sessions, one export and 15,000 statements a second. Twelve fresh clusters gave each variant about 105 turns.

Processor time has a standard error of 1 µs. Latencies are the gateway's. **Widest** is the median of interactive checkouts of 13 statements or more. The p99 is the median turn's, **which leaves stalls out**.

## Each lever by itself

| Variant | µs a statement, against about 515 | Short transactions, median ms | Other checkouts | Widest | p99 |
| --- | --- | --- | --- | --- | --- |
| As it was | | 2.8 | 17.6 | 38.1 | 52 |
| **Convoys of 4 ms, in which the session waits** | −11 | 5.4 | 16.7 | 38.4 | 51 |
| The same, holding the finished Request back | −13 | 5.5 | 16.7 | 37.9 | 50 |
| … with patient beats 4 ms apart, and hurried ones 1 ms | −16 | 6.1 | 17.1 | 39.5 | 54 |
| … for each transaction's first batch, writes too | −17 | 5.6 | 19.4 | 41.8 | 55 |
| … both, and convoys of 8 ms | −29 | 9.3 | 21.5 | 45.1 | 58 |
| **Epochs of 10 ms, which the seventh trip hurries** | −19 | 2.8 | 21.8 | 38.4 | 51 |
| The node's own flush uses prepared statements | −2 | 2.8 | 17.0 | 37.3 | 52 |
| `COMMIT PREPARED` waits until its epoch's votes are flushed | +10 | 3.0 | 17.8 | 40.5 | 55 |
| A [beat for each statement](one-beat.md) again | 0 | 2.8 | 18.7 | 46.7 | 62 |

## What was kept

**Convoys,** in the form that [had shown nothing](short-path.md#convoys) on three crowded cores. The session's own wait costs 2 µs more than holding the Request, and lets no Cancel overtake it. Convoys for writes save more, but every checkout pays for them.

**Longer epochs for patient clients.** An epoch's length follows the idle time, and was about 5 ms here. Simply making it 10 would hold a closed loop at 30% idle, since each of its clients would wait for one with every commit. So only a Request that is at most the sixth batch since its session's last pause says `Patient`. Epochs for which only those wait grow three times as fast, to the same 10 ms.

## Whole runs

Both changes together, against the same build with both switched off. The two clusters ran side by side for 60 s at 15,000 a second, and swapped sides. Every check passed. **The host disturbed two pairs of three, so only the last says anything, and neither build held 50 ms.**

| The processors waited for the host's, s | µs a statement, off and on | Multi-shard p99, ms | Single-shard median, ms | Refused |
| --- | --- | --- | --- | --- |
| 563 | 638, 641 | never, never | 44, 62 | 89,944, 104,351 |
| 175 | 535, 518 | 868, 279 | 6.3, 8.8 | 10, 318 |
| 0.8 | **516, 486** | **60, 55** | 3.3, 6.0 | 0, 0 |

The 30 µs equal the sum of the two levers. A single-shard transaction pays nearly 3 ms for them, and its p99 stayed at 29 ms. Closed loops and 20 shards were not run.

## Saving the widest checkouts' time: not settled

Sparing a beat is worth 9 ms to the widest checkouts, and the fifth of them at `READ COMMITTED` get none spared. So [further turns](variants/haste-turns.patch) tried to hurry long transactions. **None is in the product.** The host disturbed four of their six clusters, and doubled the latencies there. Each variant had about 50 turns, and its medians may be off by 5 ms.

| Variant | µs a statement, ±4 | Widest, ms | At `READ COMMITTED` | Their mean wait for beats | For links |
| --- | --- | --- | --- | --- | --- |
| As it is | | 50 | 56 | 2.9 | 44 |
| A: a beat leaves at once from the fourth batch on | +2 | 53 | 61 | 3.4 | 40 |
| B: meta nodes preempt | +12 | 61 | 71 | 2.1 | 44 |
| C: the gateway writes such Requests without yielding first | +9 | 51 | 69 | 3.9 | 46 |
| D: the node does so with answers that are not `Patient` | +4 | 49 | 56 | 3.2 | 37 |
| E: their backends get a slice of 0.3 ms, and so go first | +2 | 55 | 65 | 3.2 | 41 |
| A to E together | +2 | 45 | 52 | 1.8 | 32 |
| `COMMIT PREPARED` runs on any processor | +12 | 49 | 64 | 3.0 | 39 |
| A hurried epoch opens at once | +6 | 57 | 61 | 3.4 | 47 |
| The prepared flush, patient beats 4 ms apart, and epochs hurried from 13 trips | +2 | 51 | 63 | 3.7 | 43 |

No row stands out from that noise, though A to E together look best. About 45% of the widest checkouts' time was on links, which here means waiting for a gateway or a node to run. The backends had 17%, and the commit 15%. **Next:** repeat these turns on a quiet host, with A to E together and without each in turn.

## The distance left

| µs a statement | Now, at 15,000 a second | The budget, at 18,750 |
| --- | --- | --- |
| Backends | 171 | 140 |
| Primaries' nodes | 118 | 75 |
| Gateways | 107 | 60 |
| Standbys | 73 | 35 |
| Meta nodes | 15 | 20 |
| All | 484 | 330 |

So **the budget is missed**, and a statement costs 2.2 times the [skeleton's](roofline.md) 218 µs in a closed loop. Each gateway's one thread is 80% busy at this rate, and the widest checkouts pass it 40 times. A microsecond saved there is therefore worth more than one saved elsewhere.

## A wrong guess

I had thought that votes would be quicker if they did not share their epoch with `COMMIT PREPARED`. They were slower, and the second group of flushes cost 10 µs.

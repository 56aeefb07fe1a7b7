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

## A wrong guess

I had thought that votes would be quicker if they did not share their epoch with `COMMIT PREPARED`. They were slower, and the second group of flushes cost 10 µs.

# Should short work run in Linux's real-time class?

**No. It cuts the late checkouts of calm seconds to a quarter or less, and collapses under a backlog.** [The code](variants/real-time-class.patch) is not in the product. The trial led to [one on the exports](portions.md), which lost too.

## The problem

The widest checkouts make the p99, and mostly [wait for processors](patience.md). Weights, slices and preempting had [all failed](real-shape.md#turns) to put them first. `SCHED_RR` has what those lack. Threads of one priority do not preempt each other, so batches still gather. They preempt all else at once. And Linux moves a waiting one to any free processor that it may use.

## What was built

A node at work on a machine with 10 to 45% idle entered the class, at priority 1. So did its receiver or flusher, and each backend from the start of a job until that had lasted 10 ms. Exports, vacuum, replay and the postmaster stayed behind. A node left after a second with under 3% idle, for a time that doubled. No program inherited the class.

## Method

[Variants of one build](variants/real-time-turns.patch) took turns of 0.8 s in random order, of which the first 0.25 s were dropped. Two clusters of 8 shards of 3 ran side by side, each on ten of 32 quiet AMD EPYC cores, and both on one disk. Each had scale 0.06, 2,500 sessions and four exports. Two clusters ran 12,500 statements a second, and six 11,500. A variant had about 42 turns.

**Widest** is a turn's median of the interactive checkouts of 13 statements or more. It and the late share are means over the middle three fifths of the turns, **which leaves stalls out**. The waits are the widest checkouts' means, without the worst fifth of the turns.

## Turns

| Variant | Widest, ms | Late, % | Idle cores | Waits for backends, ms | For links |
| --- | --- | --- | --- | --- | --- |
| As it was | 36.4 | 1.2 | 2.56 | 6.1 | 11.1 |
| **The exports stand still** | 28.5 | 0.2 | 2.88 | 4.9 | 8.2 |
| Their backends at nice 15 | 36.7 | 1.3 | 2.55 | 6.8 | 12.2 |
| Links write without yielding first, from a session's seventh batch | 34.3 | 1.2 | 2.53 | 6.0 | 10.0 |
| **The real-time class** | 28.2 | 0.3 | 2.18 | 4.2 | 7.9 |
| … and links do not yield | 27.5 | 0.5 | 2.15 | 4.1 | 7.1 |
| … and epochs of at most 2 ms, or 6 for patient clients | 28.3 | 0.9 | 2.07 | 4.3 | 8.0 |
| … and standbys and meta nodes go first | 29.8 | 0.5 | 2.20 | 4.7 | 8.7 |
| … and primaries' nodes go before their backends | 32.9 | 1.1 | 1.75 | 6.2 | 7.3 |
| … those, and long transactions' backends too | 29.9 | 0.8 | 1.76 | 4.4 | 7.5 |
| … and primaries' nodes run anywhere | 29.1 | 0.1 | 1.33 | 4.8 | 7.5 |
| … and no nests | 29.8 | 0.7 | 1.07 | 4.4 | 7.9 |
| … and no nests or seats | 28.9 | 3.8 | 0.58 | 5.2 | 5.4 |
| The class for all but primaries and their backends | 48.4 | 7.2 | 1.95 | 11.2 | 15.6 |

- **The class gains as much as stopping the exports does,** for 0.4 cores. The two were not tried together. No order among the short work added to that.
- **One queue for all processors costs 1.1 cores**, or 100 µs a statement, and gains nothing. I had expected it to win: at this load, eight separate queues should wait many times as long as one. So nests pay even beside a balancer that leaves no processor idle.
- **A primary outside the class, beside others in it, is worse off than before.** Nodes decide by themselves, so that happens.
- Not yielding saves a request 50 µs on its way to the node. That is about 1 ms for the widest checkouts, and would cost a closed loop its batches. It was not built.

## Whole runs

The class, with links that do not yield, ran beside the same build without either, and they swapped sides. Each run had scale 0.125, 11,500 statements a second and 75 s, with a gateway killed at 40 s and a primary at 60. No answer was wrong.

| | Late checkouts, % | Refused | Late in each 5 s, from 15 s to 40 |
| --- | --- | --- | --- |
| Without | 5.1 | 0 | 46, 83, 85, 204, 54 |
| | 8.6 | 0 | 35, 37, 19, 18, 72 |
| With | 38.0 | 100,210 | about 2,000 each |
| | 22.0 | 18,154 | 1, 4, 3, 2, 7 |

One cluster was overloaded from its start until the gateway's kill. The other was for ten seconds after each kill, where the usual class takes one or two. **The cause was not traced.** Nodes were leaving and entering the class, which gives the last row of the turns. The postmaster, and any background process that holds one of PostgreSQL's locks, also starve just when a backlog needs them. And admission knows saturation by a node's own waits, which the class hides.

A second try would need one decision for a whole machine, made within a period, and another sign of saturation.

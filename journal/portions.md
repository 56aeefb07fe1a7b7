# Do exports delay checkouts by how long their backends run at a stretch?

**No, or too little to see.** Halving that wait gained nothing, so [the change](variants/portions.patch) is not in the product. Its two tests were written and never run. The main job's rate is [where it was](real-shape.md#one-whole-run).

## The problem

When four exports stand still, the widest checkouts take [28 ms and not 36](real-time.md#turns), though only 0.3 cores come free. So I traced every switch and wake-up on the servers' ten cores, for 1.5 s at a time. A role's **residual** is how long a thread that arrives at a random moment waits for that role's current run to end: the sum of its squared runs, over twice the time and the cores.

| One trace each, at 11,500 or 12,500 a second | Backends' residual, µs | A primary's mean wait for a processor | A backend's | A meta node's |
| --- | --- | --- | --- | --- |
| As it was | 53; 47 | 130; 143 | 219; 238 | 224; 247 |
| The exports stand still | 13 | 79 | 115 | 122 |
| Their backends at nice 15 | 55 | 109 | 168 | 167 |

So exports make three quarters of the backends' residual, which fits runs of about 2 ms. The node reads a backend's whole socket at once, and the backend then fills it again. Nothing in the batch class preempts it, whatever its weight.

## What was built

Smaller reads alone would not do, since Linux wakes a Unix socket's writer only once three quarters of it are free. And only the backend can shrink its buffer. So the node reads 32 KiB at a time, and then sends `SIGUSR1`. That sets the backend's latch, after which it tries its write again.

## Turns

The [method](real-time.md#method) is the same, with [these variants](variants/portions-turns.patch), four clusters, scale 0.04, 12,000 statements a second and 30 turns each. The processors waited 22 and 31 s for the host's, so this host was the busier one. Each residual is from one trace.

| Variant | Backends' residual, µs | Widest, ms | Late, % | Idle cores |
| --- | --- | --- | --- | --- |
| As it was | 55 | 45.7 | 2.6 | 2.23 |
| Portions of 32 KiB | 29 | 46.9 | 5.5 | 2.15 |
| Of 16 KiB | | 48.6 | 4.9 | 1.94 |
| 32 KiB, and long statements have slices of 0.1 ms | | 46.2 | 4.5 | 2.13 |
| … and exports are at nice 19 | 31 | 46.2 | 4.1 | 2.05 |
| 32 KiB, and long statements keep off the gateways' seats | | 43.6 | 3.5 | 2.20 |
| 16 KiB, short slices, off the seats, and a pace that makes up for 4 ms, not 50 | 29 | 47.8 | 4.2 | 2.00 |

## Whole runs

The best row, off the seats, ran against the same build without it. The first two pairs ran side by side and swapped sides, at scale 0.125 for 50 s, with a gateway killed at 30 s and a primary at 42. The last ran in turn, at scale 0.02 for 20 s, with no kill. No answer was wrong, and nothing was refused.

| Without, and with | Widest, ms | Late checkouts, % | Multi-shard p99, ms | µs a statement | Waited for the host, s |
| --- | --- | --- | --- | --- | --- |
| 8 shards, 12,000 a second | 38.2, 40.0 | 8.1, 8.5 | 422, 516 | 609, 619 | 17 |
| | 43.9, 43.9 | 11.7, 15.0 | 475, 737 | 632, 633 | 11 |
| 20 shards, 28,000 | 66.3, 96.2 | 15.8, 34.6 | 119, 279 | 661, 675 | 68, 108 |

It lost all three, though the host may explain the last.

## What is known now

- **Links are a third of the widest checkouts' time**, and backends, the client's turn and each half of the commit about a sixth or less. Each way over a link takes 0.3 to 0.4 ms.
- **That time seems to follow the gateways' load.** With the two at about 1.46, 1.54 and 1.64 cores, the way back from a node took 205, 285 and 396 µs. But those differ in exports, rate and host too, and the real-time class had 207 at about 1.6.
- **Not only the widest are late.** In the calm half seconds of the four runs of 8 shards without a change, checkouts of 19 statements were the largest group of late ones. Interactive ones of four statements were the second or third. Their waits were not traced.
- **At 12,000 the two kills cost about 3 s** of the 6 that ten minutes may have, beside a second cluster.

## The wrong guess

I took the largest term of a queue's mean wait for the cause, since it vanished with the exports. But it is 40 µs of each wake-up, and an export also loads the gateways, the nodes and the caches. I should first have stopped each of those parts alone. That is the next trial: have the node discard an export's rows at their pace, and then have a gateway send rows that no shard makes.

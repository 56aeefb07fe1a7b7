# What does a statement cost a primary, and how much of that can go?

## The problem

In an open loop a primary's node took about 250 µs a statement, and its backends 280. A skeleton's node takes 38 in a closed loop. The aim was 110 for nodes and gateways together. **It was missed by far:** at 17,000 statements a second the node takes 125 µs, and the gateways 100.

## Counting

`perf` recorded every system call of the primaries with its stack, and `/proc` gave each process's time and switches. Three shards of 3 ran at 2,600 statements a second, in memory, on a crowded machine. The later count is of two shards at 4,000, before the [beat](beat.md), which removed about half of the link's calls.

| For each statement | At first | Later |
| --- | --- | --- |
| System calls | 25.4 | 18.4 |
| `epoll_pwait`, half of them finding nothing | 4.6 | 4.1 |
| Reads of links, half of them empty; writes | 3.8; 1.9 | 3.8; 1.9 |
| Pipelines to backends, of which lanes | 1.1, 0.4 | 1.0, 0.4 |
| Calls of Go's monitor thread, and to wake it | 2.9 | 0.35 |
| Timers that ring | 0.42 | 0.18 |
| Context switches | 5.5 | 2.1; 0.8 with the beat, near saturation |
| Allocated | | 3 KB; 38% of it is writers' branches |

By the code, a transaction of the main job sends backends 1.8 statements of its client's and 2.9 of the node's: `BEGIN` and the xid for each writing branch; the outcome row, `SET LOCAL`, `COMMIT` and a mark for the home; `PREPARE`, a position, `COMMIT PREPARED` and a mark for a participant. It wakes a backend about twice.

## What was kept

| Change | Its own gain | How that was measured |
| --- | --- | --- |
| The look for removed files no longer wakes the monitor thread | Node: 182 to 156 µs, and 4.2 to 2.6 switches | Two clusters at once on the same cores, one run |
| A nest borrows another's home only for its own work | Not shown. All CPU went from 408 to 392 µs in one trial, and from 406 to 413 in another, and the tail was no better. | 16 and 41 turns each on a crowded machine, where one core was nobody's home. It is kept for the quiet figures below: the home alone, which it equals when every core is a home or a seat and no shard is over four fifths busy. |
| The commit that opens an epoch flushes for it | 427 to 410 µs with epochs of 4 ms at a low rate; nothing at 13,000 or 17,000 | Turns |
| 32 MiB of ballast on a primary | A collection every 9 s in place of every 2 to 4. Each takes 10 ms of the core that the backends share. | Go's trace. Turns without collections bound the gain: up to 15% of the p98. |
| Writes of under 256 KiB in all do not wake the monitor | 0.02 fewer wake-ups a statement, by the count | Not timed |
| The pool keeps a fifth of its backends in reserve, and idle ones for 15 minutes | Not timed. A new backend costs about 15 ms, and every stall starts dozens. | |

One ordinary `read` for each answer cost a seventh of the node. Any call that goes through Go's `syscall.Syscall` on the path of a statement does that, so look for `sysmon` in a profile first.

## Scheduling, on a quiet machine

The variants of [one build](variants/node-turns.patch) took turns of a second, 13 each. Two clusters of 8 shards of 3 ran side by side, each on ten cores and both on one disk, at scale 0.04 with 2,500 sessions and an export. Nests still borrowed freely. Each cell has CPU in µs, then the median checkout and the median turn's p98, in ms.

| | 13,000 a second | 17,000 a second |
| --- | --- | --- |
| As it was | 587; 19.0, 45 | 495; 31.1, 86 |
| **Each nest has only its home** | 562; 16.4, 44 | 481; 25.2, 72 |
| Its home and the next core | 582; 19.3, 64 | 493; 31.6, 76 |
| Any of eight cores | 609; 21.5, 51 | 511; 33.7, 83 |
| The node preempts, with slices of 0.1 ms | 607; 22.4, 59 | 506; 39.9, 118 |
| That, on its home alone | 583; 19.9, 54 | 494; 27.9, 83 |
| No epochs | 605; 14.8, 47 | 516; 28.5, 97 |
| Epochs of 3 ms | 600; 19.2, 56 | 514; 30.9, 96 |
| A `PREPARE` opens an epoch at once | 602; 15.7, 48 | 517; 33.2, 95 |
| The commit that opens an epoch does not flush | 588; 19.0, 52 | 498; 33.1, 90 |
| A lane leaves 3 ms between batches | 578; 19.6, 52 | 494; 31.5, 81 |
| Hardly any collections | 599; 19.3, 46 | 500; 27.5, 73 |

Only the home alone won on every count. A shard that needs more than a core must still get it, so a nest now borrows a home when its own work fills four fifths of its cores. Epochs trade 4 ms of the median for 3 to 4% of CPU, and do nothing to the tail, so they stay as they are. The faster cluster began with a backlog of over 30 s, which its medians of turns mostly hide.

## What was not built, and why

I expected to write one loop that owns the core and all sockets. The counts talked me out of it. With one thread a handover between goroutines is no wake-up, and a link already writes once for each round of events. A loop would save the empty reads, half of the polls and the scheduler: about a tenth of the node by its profile, or 2.5% of all. That is an estimate, and agrees with the skeleton's 3.6% for both kinds of node.

| Idea | Finding |
| --- | --- |
| Backends' heaps on huge pages, by `glibc.malloc.hugetlb` | Two pairs: backends 5 and 8% cheaper, but the untouched nodes 4 and 7%. It adds 0.8 MB to each. |
| Shared buffers on transparent huge pages | PostgreSQL's mapping lies at a random offset from 2 MiB, and only a preloaded library or less randomization would move it. Reserved huge pages work as they always have. |
| Fewer statements of the node's own, and no padding of `PREPARE` | By the backends' profile, those that could go are 2 to 3 µs a statement together. Parsing of all kinds is under 1% of a backend. |
| `COMMIT PREPARED` in a row on one backend | Each would flush by itself. |
| No empty read of a link | About 1% of the node. A reset that arrives with data would go unnoticed until the next write. |
| Unix sockets for links within a machine | Perhaps 4%, but only for a cluster on one machine. |
| Using writers' branches again | About 2% of the node. Searches for deadlocks and the ledger point into them. |
| `commit_delay` beside epochs | Tried only on an overloaded machine, where nothing showed. |

## What is left

The rest is cold caches. Backends spend 85% of their time in user code, led by hash look-ups and other first touches of memory, and the node's profile has no function of ours above 1%. Only fewer hops for each statement would change that.

**Cold backends make a stall last.** In the two seconds after a failover, planning was 18% of the backends' time and page faults 12%, and the page guard 26% of the node's: each backend plans each statement six times, and each plan asks for the files' lengths. The outage took 0.9 s, and its backlog 2 s more. A fresh cluster under 17,000 statements a second needed over 30 s to catch up. That may be the collapse that [correctness](correctness.md) records, but nothing here shows it. Backends that are connected and warmed on the standbys were [tried next](warm-failover.md).

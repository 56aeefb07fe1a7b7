# Memory: one budget, then disk

Figures are single runs on a busy machine, as in [contention.md](contention.md).

## The problem

Each session may hold 256 KiB of a result behind the retry boundary, so 20,000 of them could need 5 GB. Flushing early is not allowed, and a reader that stops must not keep a backend. With the budget out of the way (`--buffer-size 16GiB`), just 1,000 stalled sessions of 1 MB took a gateway to 1,174 MiB. 10,000 would need over 10 GiB.

## The design

- Results and kept input live in pooled chunks under one 64 MiB budget, and then in one spill file. A queue's first chunk is 1 KiB, and large chunks leave a quarter of the budget to those, so point reads stay off the disk.
- A stream's window starts at 32 KiB and doubles, from the same budget, only while its rows are being read.
- `TCP_NOTSENT_LOWAT` keeps the kernel from holding megabytes for each stalled socket.
- When a write blocks, another goroutine stands in for the session and moves its results off the shards. A write deadline would have been simpler, but one that expires breaks a TLS connection for good.

## What the budget missed

`sluice bench stall`, all sessions on one gateway, every result checked after the stall:

| stalled sessions | result | peak resident | |
| --- | --- | --- | --- |
| 12,000, TLS | 600 KB | 1,090 MiB | The budget held, at 48 MiB. The largest item was the piece of its result that each session had been handed. |
| 5,000 | 1 MB | 434 MiB | The same: up to 64 KiB each. |
| 10,000 | 600 KB | 570 MiB | With pieces of 8 KiB (kept). 3.9 GB was on disk, and `early_flushes` stayed 0. |

That was still over the aim of 512 MiB. Of the 570 MiB, 232 were live heap, 119 were stacks (two goroutines a stalled session), and the rest was the collector's slack.

## 20,000 stalled sessions

Two gateways, TLS, 10,000 sessions of 1 MB on each, the servers on 4 to 6 cores:

| change | stalled on a gateway | peak while stalled | once all resume |
| --- | --- | --- | --- |
| The stand-in goroutine ends early, and a soft limit | 6,800 to 8,000 | not seen | 598 MiB, sampled at the turn |
| Less slack above the limit, and pieces of 4 KiB | 10,000 | 510, 493 MiB | 544 MiB |
| The same, run again | 8,515 on the one that reported | 480 MiB | 488 MiB |

A fixed limit was only reasoned about: with 50,000 sessions the collector would never rest.

The first run of this also showed that readers of single rows got 3 answers a second, and were mostly refused, while they shared one queue with the large results. With a queue for each they got 1,914 a second, with a p99 of 28 ms and 104 of 210,605 refused. They still get under 300 a second for the first ten seconds, while the 10,000 arrive.

A write that blocked still pinned two buffers. Now a session waits for room in its socket before it reads from disk, and then sends 16 KiB. 10,000 stalled sessions of 600 KB peaked at 442 MiB, resuming included.

## Links that broke as readers resumed

When the readers resumed while results were still being fetched, about 900 of them got 40001. The shards' logs showed why: they had closed the gateway's links as silent. Go has no priorities, and a goroutine that the network wakes joins the end of the run queue. Thousands of sessions, each with a megabyte to encrypt, made that queue longer than the three seconds allowed.

| remedy | result |
| --- | --- |
| A timer writes on each quiet link, since Go runs what a timer starts first | With 5,000 goroutines of 1 ms ready, the longest silence fell from 8.9 to 0.8 s. But the resuming readers still broke links: 1,020 failures. Their own timers probably displace it. |
| And large results pass a turnstile, where they wait outside the run queue (both kept) | No failure. |

A longer limit for silence was only reasoned about. It would keep a frozen gateway's locks for as long.

## Idle sessions

With TLS, a session has 12 KiB of live heap and a stack of 4 KiB, but cost 21 KiB, since nothing collects the garbage of its login once the gateway is idle. One forced collection after three quiet seconds makes it 18.1 KiB.

## Long readers

`sluice bench hotrow --sessions 4 --export 60s --rows 200000`, updates a second:

| | first 3 s | seconds 5 to 7 | seconds 17 to 19 |
| --- | --- | --- | --- |
| Fetch 4 MiB ahead | 975 | 500 | 674 |
| Up to 1 GiB ahead after five seconds (kept) | 906 | 1,112 | 1,796 |

Other load on the machine was falling, which flatters both rows towards the right. The dead versions of a row can go only once no snapshot needs them, so the only remedy is to finish early. That does nothing for a result well over 1 GiB. Over five minutes, on one core, a slow export of a million rows cost the row nothing after its first seconds: 1,084 updates a second. A cursor took it from about 1,050 to 400 in 10 s and under 200 by the end.

A cursor's client is not blocked but away, so now the gateway also fetches ahead between its batches. At `READ COMMITTED` that frees the snapshot: 1,582 updates a second over five minutes, against 1,437 just before with no cursor. At `REPEATABLE READ` the transaction may read again at that snapshot, so the versions must stay. Letting go anyway, and giving a later statement 40001, was only reasoned about. It would fail a dump that reads one table after another, every time.

What exports do to the main job is in [admission.md](admission.md#exports).

## Long arrays, rows and parameters

These lie outside the budget. The figures are a gateway's peak resident size in MiB, from about 100, in one run each on a busy machine.

| | Before | After | What changed |
| --- | --- | --- | --- |
| `= ANY (ARRAY[...])` of a million integers | 1,887, in 53 s | 135, in 3 s | The planner parses one item and a parameter, as for `IN`. |
| One row of 200 MB | 468 | 293 | The link's buffer is kept, not copied. |
| Six sessions with a row of 100 MB each | 497 | 451 | The same. |
| Eight rows of 60 MB, sorted, on four shards | 625 | 469 | The same. |
| Four sessions with a parameter of 100 MB each | 2,163 | 1,680 | The portal keeps the reader's buffer, which grows in fewer steps. |

A parameter was then still held twice, until [links learned to lend](bugs/gathered-rows-copied-for-each-shard.md). It counts against the limit for long messages until it has run, so the sum has a bound. A row still passes whole. Streaming one in pieces would need every reader of rows (merging, gathering, converting) to work on pieces, and was not built.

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

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Memory

Unsent results and the input kept for retries share `--buffer-size` (64 MiB) on each gateway. Beyond that they go to disk, up to `--spill-size` (32 GiB) or as far as the disk has room. New transactions wait while three quarters of that is in use. A gateway takes 32 MiB of the disk ahead of need, so that work under way survives if others fill it.

A large result streams at the pace of its reader. When a reader blocks, the gateway fetches up to 4 MiB ahead, and after two seconds the whole result, so that the backends are freed. Once the transaction is five seconds old it fetches up to 1 GiB ahead, so that the shards can let go of its snapshot. It does the same for the cursors of a session that has been idle for 100 ms, up to 1 GiB each. All this stops while half of the spill's room is in use, so slow readers hold back no new transaction. Until its rows have been fetched, a cursor or a portal with a row limit counts as a long transfer.

A `REPEATABLE READ` transaction block keeps its snapshot to the end, since a later statement may need it. Hot rows slow down meanwhile, as on one PostgreSQL. So open a long cursor with `BEGIN ISOLATION LEVEL READ COMMITTED`. All its rows still come from one snapshot.

Rows gathered for a statement's later steps stay in memory, outside `--buffer-size`, until they spill: at most 64 MiB for one statement and 256 MiB for a gateway.

A row or message over 1 MiB passes whole, also outside `--buffer-size`. A row takes its own size until it is in the buffer, and a sorted result holds one from each shard. A message takes twice its size while it runs, within the limit for all of them.

A statement gets 54000 if it has more than `--max-statement-tokens`, a million words, constants and signs. Long ones take turns to be planned, and get 53200 after a minute of waiting.

A busy gateway lets garbage gather up to 352 MiB plus `--buffer-size`, so that collections are rare. Each transaction past 5,000 that waits to start adds 40 KiB. `GOGC=100` trades a longer tail for less memory. That size is an aim and no cap: it gives way when sessions and gathered rows need more. After three quiet seconds it gives its garbage back to the system. Setting `GOMEMLIMIT` replaces both.

### Long statements

A statement takes up to 600 bytes for each of its tokens while it is planned, and gets 54000 if it has more than `--max-statement-tokens` (a million, so 600 MB). A token is a word, a constant or a sign. In the body of a function or block each counts three times. A constant in a long list or `VALUES` counts a quarter, and a row half. A list counts for at most 16,384.

Texts of over 16 KiB take turns to be planned: 1 MiB of them at once, or a longer one alone. One that waits long for a shard gives up its turn meanwhile. Long DDL, lists and `VALUES` keep their memory while they run, so together they may have twice the limit, and further ones wait. A statement that has waited a minute for either gets 53200. A session whose transaction is under way, or that holds an advisory lock, does not wait behind those, since they may be waiting for it. Such sessions share a reserve of one more limit, and get 53200 if none of it comes free for five seconds.

### What grows, and how far

| What | Bound |
| --- | --- |
| a gateway's memory | `buffer-size`, 32 MiB of cached plans, and what its sessions hold, up to 256 MiB of gathered rows, large rows and messages while they pass, 2.4 GB for the longest statements, and 32 MiB for each listener that does not read. Go's collector may double that, less near the gateway's aim |
| a gateway's disk | `spill-size` |
| a gateway's goroutines and files | one or two for each session, and a few for each shard |
| a primary's goroutines | one for each request under way, three for each link, and up to 256 kept for reuse |
| a shard node's memory for its data | 50 MB, 2.5 MB for each GB, 2 kB for each table or index, and 50 MB for each 200 million unfrozen transactions, garbage included. That is about 1.4 GB for 500 GB in 5,000 tables. |
| a primary's memory | Twice what it has in use, and 32 MiB more for garbage |
| PostgreSQL's backends | `max-backends` + 64. Under load a fifth are kept in reserve. Most of those idle for 15 minutes are closed. A standby keeps up to 36 spares. |
| a primary's files, and its snapshots in `/dev/shm` | three files and one snapshot for each backend, and a file for each link |
| commits remembered for snapshots | those since the oldest open snapshot, and at most 1,048,576. An older snapshot keeps only its own view. |
| prepared transactions | 1,024 on a shard |
| a statement's temporary files | A quarter of the primary's free space for each PostgreSQL process, and at least 16 MiB. More gives 53400. `--pg-setting temp_file_limit=...` sets another limit. |
| a shard's data | Its disks, less a reserve. More gives 53100. |
| WAL | About `max-wal-mb`, or a third of the disk's room if that is less, + 64 MiB, and up to about twice `max-wal-mb` while a member is absent. A standby or an archive that lags can keep more, until half of the disk's free space has gone. As in any PostgreSQL, a burst of writes can pass that until the next checkpoint ends. |
| outcomes | One for each writing transaction of the last 1.15 × `retention`: about 130 bytes and up to 128 more for a result. Within 70 minutes they are packed to about 16 bytes each, and 100 for each session and hour. No shard purges while another is down. |
| a meta node's disk | about 200 MiB, mostly etcd's preallocated log |
| logs | 64 MiB a node with `log-file`, as in a local cluster; journald's own limit under systemd. PostgreSQL keeps no log: its node passes on about ten lines a second at most. |

The bounds follow from the code. To check them, `sluice bench pellbrook --scale 0.012 --sessions 200 --rate 2000 --exports 1 --duration 30m` ran once on 2 shards of 3, with `--retention 2m --max-wal-mb 96`, at commit 10e7d72, before release 0.1.0. Every node was sampled twice a minute, and nothing rose steadily but the logs and, by 88 KiB, a meta node's directory. A gateway stayed within 91 MiB and 145 goroutines, a primary within 70 MiB, 152 goroutines and 200 files, WAL within 136 MiB, and the outcomes under 22,000 rows a shard. In a separate, idle run of 35 minutes, etcd's database grew by 9 KiB a minute until its compactions began, and then stayed at 208 KiB.

Plan for the outcomes: at 1,000 writing transactions a second, the default retention takes about 2 GB, spread over the shards and held by each member.

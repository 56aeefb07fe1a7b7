# The page guard

How is a page checked before PostgreSQL uses it? [Page bounds](page-bounds.md) says what it is checked against.

## The problem

`INSERT INTO counted SELECT count(*) FROM cold` over a zeroed page stored a wrong count on all three members. Its WAL is that of a sound member which came to the same number, so nothing that sees only the WAL can stop it, and a faster scrub only shortens the window. The check must lie on the read path, and unmodified PostgreSQL has no hook there.

## Where to stand

| Way | Finding |
| --- | --- |
| A FUSE file system under the data | A prototype caught damage beneath the mount, for 4.5 to 13% of the servers' CPU. Damage written through the mount passed, and it needs the right to mount. |
| Leave it to btrfs or ZFS | Right for faults of the device, and most users have neither. This became `--no-page-guard`. |
| A seccomp filter that stops reads, writes and `lseek`, and remembers each write | The first prototype. It extended files itself, so a paused one wrote zeros over the next server's page in 20 of 150 tries. From 6 to 10% of reads beside writes got a false `EIO`. It closed no files, and forgot everything at a restart. |
| A filter that stops only reads and `lseek`, with bounds from the WAL | Chosen. It needs no privilege. |

## Decisions

**It runs in the node.** The bounds are there, and a node's death or pause is a failover already. No helper program is needed either: a filter belongs to a thread, so the goroutine that starts the postmaster puts its own locked thread under it.

**A read into shared memory is told by its address.** PostgreSQL then has no newer copy of the page, and nobody is writing it. A base backup reads into private memory. That holds for I/O workers too, with no list of kinds of process.

**The filter lets reads into the heap pass.** Replay reads the WAL in pages of the same size, again for each flush: 979 of 1,032 such reads in a trace of the main job. A filter sees no file names, and the shared memory does not exist yet, but Linux keeps heaps in known ranges. The guard checks at the first read that the shared memory lies outside them.

**`lseek` is stopped too,** although the plan was to spare it. Every scan and every extension asks for the length first, and the trace had only 0.16 such calls a statement. The guard replies with the very length that it has judged.

| Instead | Why not |
| --- | --- |
| Measure the files before an answer leaves | A file that is cut by a page and grows by one is as long as before. Nor does the node know which files a statement has used. |
| `inotify` | The event comes after the cut is visible, and the file may have grown by then. |
| Tell regrowth from the WAL | Done for heaps and B-trees. The other kinds of index reuse pages with no record of it. |

**A bad read never returns.** The plan was `EIO`, but `EXCEPTION WHEN OTHERS` catches that, and commits. A dead listener's `ENOSYS` is as bad, so PostgreSQL inherits the listener, and its calls then wait. The price: if node and postmaster are both killed, a backend in a read stays until the next start or `sluice down`. The first version still passed on the disk's own errors, until a model that tested it showed such a handler at work.

**A verdict counts only if its caller still waits.** A signal makes a backend begin its read anew. It may have changed the page by the time that the first check ends.

**Files are known by their inodes.** Each check finds the caller's own file through `/proc`. At first it opened that anew, so that no cache could go stale. An open file keeps its inode's number, so a cache under that number cannot either. A file is closed within a second of its last use, and all are when descriptors run out.

## Cost

*The runs of this section have been replaced by [threads of the guard's own](guard-threads.md).*

The aim was under 5% of the main job. **It is missed where the data outgrows the buffers,** and met where it fits. The first figures here are from before [the calls were made cheaper](#making-the-calls-cheaper).

[cost.sh](page-guard/cost.sh) ran with the guard off and on in turn, on an idle virtual machine of 32 AMD EPYC cores, with PostgreSQL 15. Servers had 10 cores, and the files were in memory, so no disk's delay hides anything. Both sides keep the bounds, whose own cost is therefore left out. The guard still started a goroutine for each call then.

| Main job, 8 shards of 3, scale 0.03 | Off | On | Medians |
| --- | --- | --- | --- |
| Data inside the buffers, CPU µs a statement at 9,000/s | 681; 663; 674 | 704; 726; 674 | +4% |
| Data inside the buffers, closed loop, statements/s | 23,961; 26,110; 28,857 | 24,130; 21,053; 26,429 | −8%, less than the spread |
| Data four times the buffers, closed loop | 24,965; 26,077; 26,908 | 20,494; 17,093; 20,020 | −23% |

| One session, 32 MB of buffers, seconds | Off | On |
| --- | --- | --- |
| `COPY` of 270 MB | 2.3; 2.2; 2.2 | 8.7; 8.6; 8.2 |
| Vacuum of that | 0.34; 0.34; 0.37 | 5.2; 5.1; 5.3 |
| `count(*)` of that | 0.16; 0.12; 0.13 | 1.6; 1.6; 1.6 |
| Index build | 0.88; 0.85; 0.89 | 3.1; 3.2; 3.3 |
| 300,000 scattered inserts into that index | 2.6; 2.8; 2.6 | 31; 33; 33 |
| Replay of those and of 100,000 updates | 0.62; 0.79; 0.81 | 1.7; 1.6; 8.7 |
| 500 new queries over 100 partitions | 7.2; 8.0; 7.7 | 24; 27; 24 |
| 5,000 new queries for one row | 5.5; 5.6; 5.8 | 7.7; 7.8; 7.4 |

A second series, on the final code, had a time limit that cut off all its guarded runs.

A stopped call took 13 µs on a crowded machine before there were any bounds, which misled us. On the idle one it takes from 45 to 110 µs, mostly to wake two sleeping processors. PostgreSQL 17 and later read up to 16 pages in a call, so their scans suffer less.

| Tried | Result |
| --- | --- |
| Change users only where root may not trace processes, and keep a large buffer off the stack | From 17 to 13 µs. Kept. |
| Lasting goroutines | Growing stacks was 5% of a node's profile. Kept, and not timed by itself. |
| `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` under Go's poller | A scan took 550 ms for 340. |
| [That flag, with a thread that waits in the kernel](variants/guard-stays-on-the-backends-core.patch), always or after 16 calls of one backend | A lone scan took 1.6 s for 3.0. But the main job made 4,255 or 5,980 statements/s for 8,305, in a single run on a disturbed host, and it needs two private functions of Go's runtime. |

At four times the buffers, 5% is 17 µs a statement, and the guard took 120. So the buffers now get a quarter of the memory, where they had 128 MB.

### Making the calls cheaper

We counted first, in the main job on 2 shards at 1,200 statements a second. We had expected the standbys' replay to make two thirds of the calls. It makes next to none soon after a checkpoint, since a page's first change then brings its image, and replay remembers lengths. Later in a checkpoint's cycle was not counted.

| Stopped calls a statement | Primary's reads | Primary's `lseek`s | Both standbys |
| --- | --- | --- | --- |
| Data inside the buffers | 0.02 to 0.03 | 0.07 to 0.4 | under 0.04 |
| Data three times the buffers | 0.5 to 0.6 | 0.06 to 0.4 | under 0.02 |

None can be spared. A length that was judged a moment ago says nothing of a file that has grown by a page and been cut since. So each call was made cheaper.

| Change | Why |
| --- | --- |
| The receiver judges the call itself, if nothing makes it wait | No second goroutine, and on a node with two threads no waking of the other. Whatever it does not pass goes the old way, so it gives no verdict of damage. |
| Only raw system calls on that path | Each ordinary one wakes Go's monitor thread. The read has `RWF_NOWAIT`, so a cold page goes the old way too. |
| Open files are kept | One `statx` in place of `readlink`, `open` and `close`. A limit of 128 made a query over 100 partitions slower than before, so it is 1,024. |
| The checksum takes eight lanes at once, with AVX2 | It is now 1% of the node's work in a scan. The scrub gains too. |
| In a **run** of calls, the node waits in the kernel with `SYNC_WAKE_UP` | Backend and node take turns on one processor. The earlier try kept the node's sockets unread. This one passes through Go's poller after every eighth call, and ends the run if that finds work. It needs Linux 6.6. |

The last alone, on three crowded cores: a scan of 28,500 pages took 2.5 to 3.5 s before, 2.0 to 2.7 s with all but the runs, 1.05 to 1.2 s with them, and 0.08 s unguarded. The others were not timed apart.

All together, in three alternating runs on the idle machine, with 32 MB of buffers and the unguarded cluster beside the guarded one. The limit was still 128 files, and a run was one process's 32 calls.

| | Off, six runs | On, before | On, after |
| --- | --- | --- | --- |
| Main job, closed loop, statements/s | 23,086 to 25,677 | 15,646; 16,814; 17,652 | 20,361; 17,059; 18,790 |
| Its CPU, µs a statement | 344 to 387 | 586; 550; 522 | 448; 535; 489 |
| At 7,000/s, µs a statement | 739 to 836 | 913; 858; 881 | 848; 879; 842 |
| At 7,000/s, multi-shard p99, ms | 25 to 33 | 33; 30; 33 | 34; 36; 29 |
| `COPY` of 80 MB, s | 0.78 to 1.6 | 3.7; 2.9; 2.9 | 2.5; 2.3; 2.5 |
| Vacuum | 0.13 to 0.20 | 1.5; 1.7; 1.6 | 1.4; 1.1; 1.1 |
| `count(*)` | 0.07 to 0.12 | 0.52; 0.60; 0.54 | 0.37; 0.40; 0.38 |
| Index build | 0.29 to 0.68 | 1.6; 1.3; 1.2 | 1.1; 1.0; 1.1 |
| 60,000 scattered inserts | 0.38 to 0.54 | 3.9; 3.4; 3.7 | 2.7; 2.4; 2.6 |
| New queries over 100 partitions | 1.4 to 1.5 | 5.6; 5.7; 5.6 | 5.4; 5.6; 5.4 |

With the data inside the buffers, at 14,000 statements a second, the guard's cost is now [within the noise](background-work.md#what-it-gains): 534, 534 and 530 µs a statement, against 532, 537 and 524 beside it. Both sides keep the bounds.

**The aim is still missed beyond the buffers.** With data four times the buffers, the closed loop loses 24% where it lost 32%, and a statement at 7,000/s costs 12% more than unguarded. What is left has a flat profile: about eight system calls and two switches of process for each stopped call. Only a check within the backend would close the gap.

### Runs that last

*What this section built is kept as [a patch](variants/faster-nodes.patch), and is not in the product.*

`pgbench -i -s 10` makes about 40,000 stopped calls on PostgreSQL 15. `COPY` makes its own in bursts of 16, so it hardly ever had a run. These are single runs on three crowded cores, where the node's CPU time is steadier than the clock.

| How the thread waits in a run | The load, s | The node's CPU, s | A scan of 16,400 pages, s |
| --- | --- | --- | --- |
| No guard | 1.7 to 1.8 | 0.4 | 0.09 |
| As before: raw, for 150 µs | 5.6 to 7.0 | 2.7 to 3.2 | 0.75 to 0.83 |
| Raw, for 1 ms or until Go's poller has work | 4.9 to 5.2 | 2.2 to 2.3 | 0.63 to 0.67 |
| In an ordinary call, for 1 ms | 4.4 to 7.2 | 2.3 to 2.7 | 0.58 to 0.78 |
| The same, for 5 ms | 3.0 to 4.9 | 1.4 to 2.1 | 0.36 to 0.50 |
| [After handing its processor over](variants/guard-hands-its-processor-over.patch) | 4.4 to 6.0 | 2.8 to 3.2 | 0.89 to 0.98 |
| Raw, until a periodic timer of 250 µs | 4.9 to 6.4 | 2.5 to 2.7 | 0.61 to 0.76 |
| **In an ordinary call, until a periodic timer of 1 ms** | 4.1 to 4.2 | 2.1 to 2.2 | 0.42 to 0.51 |

Each scan's time is the best of six. The last row ran in turns with the second, which then took 8.4 and 9.2 s.

- A longer timeout was cheaper. We take it that one before the kernel's next tick sets the processor's timer twice, which a virtual machine pays dearly for.
- The fastest way can leave the node's sockets unread until Go's monitor comes round. The periodic timer bounds that at 1 ms.
- We expected the handing over to win, since it holds nothing up. It doubled the node's switches.
- During a run, Go's poller does not watch the listener. The reader of the WAL also no longer reads an unfinished record anew at each call.
- A run is now 32 calls of at most three processes, so that the main job seldom has one. With 8 MB of buffers for 100 MB of data, that job took 488, 538 and 690 µs a statement, against 509, 533 and 680 before.
- A build that also kept the caller's `/proc/PID/fd` open took 750, 860 and 814 µs there, against 780, 709 and 802. That was dropped. None of this has been timed on an idle machine.

## What it does not see

- PostgreSQL reads the page again after the guard, and another program could overwrite it in between. Closing that means writing into the backend's buffers, and the guard writes nothing.
- A file that is missing altogether fails in `open`, which is not stopped. [Another watch](missing-files.md) covers that.

## Tests

`internal/shard/guard` tests the mechanism on a stand-in for a backend, and plants eleven bugs in it. `test/damage` harms a table, each kind of index and the commit log, with and without a restart. Each of those tests fails with the guard off.

`sluice verify` now fails if a sound member calls itself damaged. With 2 or 4 MB of buffers, 150 faults on PostgreSQL 15 and 225 on 18 raised no such alarm, and broke no promise. Among them were losses of power, rewinds, copies, splits, vacuums and paused or killed guards, beside an archive's base backups.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Damaged files

A member is damaged when a file of its data is missing, unreadable or fails its checksum. It learns that when PostgreSQL starts, from any statement that meets the file, from its scrub, and from a checkup after each election and every 20 s, or every minute while it is busy. That statement is retried as in a failover. From then on the member is unhealthy.

A damaged primary hands over if a standby is sound, and otherwise serves what it can, unless it lacks a file. A damaged standby takes its new copy once the other standby has caught up. Damage that two copies within an hour have not mended is only reported, unless the member has lost what it once held.

PostgreSQL takes some damage for less data: a file that is cut short, zeroed, or made anew by replay, be it a table's, the commit log's or a multixact's, or the loss of a table's later 1 GB segments or of a prepared transaction's file. So a node looks at its files' sizes every second, saves them after each checkpoint, and compares them at each start. A file that has shrunk with no reason in the catalog or the WAL is damage. Such a member stops serving at once and stands in no election. If no member has the rows, stop the node and remove `sluice_hollow`, `sluice_extents` and `sluice_bounds` from PostgreSQL's data directory to go on without them.

A page of zeros, or an older copy of a page, passes its checksums too. So each member compares its pages with what its WAL says of them: the page guard those that PostgreSQL reads, and a scrub the rest. That takes memory. The scrub takes at most 1% of a processor. That knowledge is saved in `sluice_bounds`. In a shard of three, losing that file is damage too.

### The page guard

A statement could use a damaged page before any search has found it. So PostgreSQL runs under a seccomp filter, on primaries and standbys alike. The filter holds up each read into shared memory, and each question for a file's length, until the node has compared that part of the file with what the WAL says of it. Reads of copies and base backups are not judged. The guard never writes.

| If | Then |
| --- | --- |
| A page is zeroed or outdated, or a file is too short. In a shard of three, also if a page fails its checksum or cannot be read. | The read never returns, so no stored code can catch an error and go on. PostgreSQL is stopped, the member copies anew, and the statement is retried as in a failover. |
| In a shard of three, a file of a table, an index or the commit log is removed, renamed or closed to PostgreSQL | No answer and no WAL leaves a primary from that moment, and it copies anew. A former primary looks for its files before its last WAL leaves. A primary takes one `inotify` instance. If `fs.inotify.max_user_instances` (128 by default) leaves it none, it leaves the election to the others, and `sluice status` says so. |
| The node is paused or killed | PostgreSQL's reads wait. The others elect a primary as usual, and the member is not damaged. |
| A check has no result for 20 s, as when the node can open no file | The node restarts PostgreSQL. That is no damage either. |

`sluice status` has a line `Page guard:`, and its JSON a field `page_guard` for each member.

| State | Meaning |
| --- | --- |
| `on` | The default. `io_method=io_uring` is then refused, since its reads cannot be checked. |
| `off` | The node has `--no-page-guard`. |
| `refused` | The member runs unguarded, and `page_guard_reason` says why. The guard needs Linux 5.7 on x86-64 or arm64, `kernel.yama.ptrace_scope` of 0 or 1, and a container runtime that has no seccomp listener of its own. |

PostgreSQL reads a page a moment after the guard has, from the kernel's cache. No fault of the disk comes between the two, unless the kernel drops the page in that moment or `debug_io_direct` is set. But another program that overwrites the page just then is not seen until the page is next read or scrubbed.

Each check delays its call by 12 to 30 µs on the virtual machines that we measured, and by more before Linux 6.6. On PostgreSQL 15, with a table of 20 times the buffers in memory and checks of 12 µs, reads by key reached about three quarters of their unguarded rate. A scan or an index build took about twice as long, and a vacuum or `COPY` half as long again. With checks of 30 µs, a scan or a vacuum took four to six times as long. PostgreSQL 17 and later scan with far fewer calls. Give the buffers room for your working set, and prepare statements. The [journal](guard-turns.md) has the figures.

# The page guard beyond the buffers, again

## The problem

With [threads of its own](guard-threads.md), the guard still took 60% of the reads by key at 20 times the buffers, and a scan lasted five times as long. The aims were 80% of the unguarded reads, twice PostgreSQL's time for a scan, and half of PostgreSQL's rate from the disk. A stopped call has a floor, so we first looked again for a way to stop fewer.

## No read can pass unstopped

The promise is that no answer and no replicated write comes from a damaged page. A page in the kernel's cache that was judged, or that PostgreSQL wrote, stays sound until the kernel drops it or another program writes it. So the tempting design is to stop `open`, give a backend a high descriptor for a file that is cached and judged whole, and let the filter pass high descriptors.

The filter has no memory. If it passes one read, it passes every read with the same descriptor, offset and address, and a descriptor can be replaced only while its process is stopped in a call. The kernel may drop that page at any time, and the next read then comes from the disk. So a design must prevent that, or notice it in time.

| Way | Why not |
| --- | --- |
| Prevent it with `mlock` | Users may lock 8 MB. And memory that can be locked is better given to the shared buffers, where a hit costs no call at all. |
| Notice it before an answer or WAL leaves, by `cachestat` or `mincore` | Each takes time for every page of a file, at every answer. Nor does it give a verdict. The page may have been read, changed and written again, so the damaged copy is gone. The node could only fail over, and at 500 GB the kernel drops pages all the time. |
| Keep unjudged pages out of the cache, and watch each backend's `read_bytes` | That tells that something came from the disk, and not what. It is in the shared buffers by then, so every answer would have to ask about every backend. |
| Judge a run of pages, and pass its offsets | The filter would pass those offsets in every file, and for reads by key. |
| Record reads with a hardware breakpoint, and judge them later | Debian and containers forbid `perf_event_open`, and the damaged copy may be gone here too. |
| Turn the call into a signal, with a handler in the backend | That is a library by another name. |

Any of the first three would also have to tell PostgreSQL's writes from another program's, which takes `fanotify` with a privilege. And they would help only data that fits in memory. The ways that work are still [FUSE and eBPF](guard-threads.md#can-most-reads-go-unchecked), and users have neither.

So each read stays stopped. What follows changes no verdict, only who waits for whom.

## What was wrong around the calls

### Lanes could not see the disk

A [lane](lanes.md#reads-from-the-disk-took-turns) spreads its reads over backends if their `read_bytes` grow. Under the guard they never do, since the guard's read comes first. That had been measured only without the guard. With it, 128 sessions had four backends and less than one read in flight.

The guard now counts each process's calls, and those that did not pass at once. A lane takes such a call for a read from the disk, and twelve others for one. The second part is for reads from the kernel's cache. All 32 sessions' reads rode in one batch, so client, gateway, node, backend and guard worked one after another, with 40% of three cores idle.

A lane that has all its 32 backends now shares its reads out evenly. Before, each batch held one, however many waited.

### Busy backends changed places at each page

Eight sessions that read 100 keys each, on three cores, made 10,400 migrations for 14,900 calls. PostgreSQL's own code took nearly twice its unguarded time. [floor.c](page-guard/floor.c) could not show that, since its readers have no data of their own.

Linux picks the next process anew whenever one sleeps, and a reply moves the caller to the replying thread's processor. Calls were answered in their order, so each page was read by another backend, on another processor. Now the guard schedules them: a thread answers one process first for 0.5 ms, and leaves other threads' guests alone. The others stay asleep, as they would stay in the run queue. A process that calls far less than the busiest waits for no turn. That left 4,300 migrations for 88,000 calls.

A lone thread now also yields after a reply, if its caller has just called before. That saves it a timer and a wake-up.

### Half a record was read again for each call

Four bytes told whether the WAL had grown. But the WAL writer stops at a page's end, mostly inside a record. Each call then took the tracker's lock alone, and read that piece again: at nearly every call of an index build, and at many of a `COPY`. Any read beside a bulk write paid that too. Now eight more bytes tell whether the page that the record needs is there.

The first idea was to remember where the last scan had stopped. A scan beside a write can see a recycled segment's bytes as a length, and would then have waited for a page that no record needs. Looking at the record's last page is wrong too, since one that a crash has cut off never gets it.

## What it gains

**No aim is shown to be met, and a scan's is missed.** All runs had three cores of a crowded virtual machine, Intel Xeon at 2.8 GHz, with PostgreSQL 15 and one shard of one. The client shared those cores. Runs of one build differ by a fifth, so trust only the ratios. The work is that of [large.sh](page-guard/large.sh) and [disk.sh](page-guard/disk.sh), with 32 MB of buffers. "After" lacks the change for half a record, which was not timed.

| Median and range, in turns | Before | After | No guard |
| --- | --- | --- | --- |
| Reads by key a second, 32 sessions, five runs | 9,769; 9,244 to 10,957 | 11,618; 9,736 to 12,161 | 14,902; 11,575 to 16,465 |
| A lone scan of 615 MB, s | 1.82; 1.76 to 2.05 | 1.83; 1.46 to 2.10 | 0.80; 0.69 to 0.99 |
| A scan by three | 0.99; 0.81 to 1.40 | 0.85; 0.80 to 1.18 | 0.42; 0.31 to 0.52 |
| `COPY` of 205 MB, three runs | 2.5; 1.9 to 2.5 | 2.8; 2.2 to 2.9 | 1.8; 1.7 to 1.8 |
| Its vacuum | 1.8; 1.6 to 2.0 | 1.9; 1.8 to 2.3 | 1.4; 1.2 to 1.5 |
| Its index | 1.6; 1.5 to 1.6 | 1.7; 1.6 to 1.8 | 0.9; 0.9 |

The last three went straight to PostgreSQL when unguarded. They were a little slower after, which is unexplained.

Turns alone were switched on and off in one process, twenty times each. Eight sessions of 100 keys made about 525 statements a second for 440. Unguarded they make 1,100 to 1,200.

| Reads a second from the disk, single runs | 32 sessions | 128 sessions |
| --- | --- | --- |
| With turns, and lanes as before | 1,926 | 4,121 |
| With lanes that see the guard | 4,839 | 4,865; 5,851 |
| No guard, and lanes as before | 6,165 | 5,887 |
| No guard, and even batches | 6,133 | 8,157 |
| PostgreSQL alone | 21,782; 19,831 | 11,359; 8,820 |

So 128 sessions reach about half of PostgreSQL's rate here, but only since that falls on three cores. A fifth to a third of the cores were still idle.

The main job had 2 shards of 3 on those cores, at scale 0.016, with the files in memory. Before the change, its closed loop made 4,283 statements a second inside the buffers and 4,232 with 16 MB of them. In later turns with 16 MB, the old build made 3,921 and 2,934, and the new 3,687 and 3,121. No open loop held its p99 there, not even inside the buffers.

### The floor

A call in a lone scan takes the guard 10 µs, and the backend about 3 more. In `floor.c`, which verifies no checksum, both together take 5.5 to 7, of which 3.5 to 4 are the two switches.

| The guard's share of a call | |
| --- | --- |
| Waiting, taking the call and replying | 41% |
| Reading the page | 23% |
| Finding the caller's file | 21% |
| The checksum, the bound and the look at the WAL | 13% |

These are in [a patch](variants/guard-switches.patch). Each is the median of five scans, switched in one process, where the product took 1.73 s.

| Tried | s | Why not |
| --- | --- | --- |
| `kcmp` in place of `statx` (`k`) | 1.71, and 1.44 at best for 1.52 | Containers forbid it, so both would stay. |
| That, and one verdict for 16 pages that lasts 0.5 ms (`rk`) | 1.60 | Such runs alone gained nothing in another series, since the copy is what costs. They widen the moment between check and read. |
| Threads that preempt (`n`), or have slices of 0.1 or 10 ms (`s`, `l`) | 1.78; 1.78; 1.77 | No gain. Nor did the first two shorten a read's wait in the main job. |
| A lone thread that never yields (`Y`) | 1.92 | |

## At 500 GB

We filled a set of bounds with one relation of 500 GB and 20,000 small ones. The first takes 623 MB before it is saved and 543 MB after, and the others 18 MB. The manual allows twice that, for garbage. No real node was measured at that size.

| Reads wait for | Before | After |
| --- | --- | --- |
| Each saving of 100 changed pages, once all had changed | 10 to 14 ms | 0.02 to 0.05 ms |
| A vacuum that cuts off one page | 18 to 20 ms | under 0.01 ms |

Both went through a map with an entry for each 63 pages.

## Not done

- Nothing here ran on an idle machine, nor on AMD, where a call took 30 µs. Run `large.sh`, `disk.sh` and `floor.c` there first, and then the main job with small buffers beside the usual one. `disk.sh` was put together from the scripts of these runs, and has not run itself.
- Twelve checks for one read from the disk is a guess. The patch has 6 and 24 (`c`, `d`), and none (`C`), but their runs were spoilt by the host.
- With all cores busy, a guarded read in the main job waited 0.3 to 0.5 ms, since it passes the run queue twice. That is the likeliest cost to a p99.
- At 500 GB a start reads its bounds for 3 to 4 s, and one frame of a saving after a change of every page still takes 14 ms. A page of a visibility map takes 0.3 ms to judge, at any size from 256 MB on.

# The page guard's read path

## The problem

With data of 30 times the buffers, [the guard](page-guard.md) took 72% of the reads by key, and a scan lasted twelve times as long. Over 60% of the cores were idle. The aims were 80% of the unguarded reads by key, and twice PostgreSQL's time for a scan.

## Can most reads go unchecked?

Not without a privilege. A filter sees a call's number and arguments, and has no memory. We found no rule on those that lets a sound read pass and stops a lost page.

| Idea | Why not |
| --- | --- |
| Stop every 64th offset, and check 64 pages | A read by key at any other offset passes unseen. |
| Check the buffers afterwards, before an answer leaves | A scan's ring has dropped the page by then, and a changed page has a new position. |
| Pass the descriptors of files that were checked whole | A page may leave the kernel's cache and come back damaged, and nothing says which. It would also help only data that fits in memory. |
| Give the backend a descriptor with only checked pages behind it | A read elsewhere gets zeros, or an error that stored code catches. |
| FUSE in a user namespace, checking as the kernel's cache fills | Sound, and cached reads are free. But each write then takes the trip, most containers forbid it, and the node's death takes the file system with it. |
| An eBPF program at the end of each read and write | Sound, and by reckoning under 1 µs. It would see the very bytes, and writes too, which closes [what cannot be known](page-bounds.md#what-cannot-be-known). It needs `CAP_BPF` and `CAP_PERFMON`, so the filter would have to stay beside it. Its hook is the whole machine's, where up to 192 members run. **This is the only way that we know to reach the aims on 15 and 16.** |

From 17 on, PostgreSQL reads up to 16 pages of a scan in one call. In one run of 18 on four crowded cores, a lone scan took 0.83 to 1.08 s for its own 0.54 to 0.68, `COPY` 5.0 for 3.0, a vacuum 2.1 for 1.1 and an index build 3.1 for 1.8. A parallel scan was no faster than a lone one, but the threads had no shares yet.

## The floor

[floor.c](page-guard/floor.c) has readers that spend 4.5 µs on a page, and receivers in C. These are single runs on four cores of a crowded virtual machine, Intel Xeon at 2.8 GHz, with Linux 7.3.

| One reader | µs a page |
| --- | --- |
| No filter | 4.6 |
| The receiver sleeps on another processor | 38; 65 |
| It spins there | 21; 37 |
| It takes turns with the reader, by `SYNC_WAKE_UP` | 7.8; 9.5 |
| That, and it finds and reads the page | 9.3; 10.9 |
| That, and it polls first | 11.3; 12.5 |

So a check costs at least 6 µs, of which 3 to 5 are the two switches. Any wake of another processor costs several times that. A scan that spends 4.5 µs on a page cannot come within twice its time.

| µs a page for each of | 3 readers | 8 readers |
| --- | --- | --- |
| No filter | 4.5 | |
| One receiver | 34 | 102 |
| One for each reader or processor | 34; 41 | 115 |
| They yield after each reply | 20; 30 | 46 |
| They are pinned meanwhile too, wherever they woke | 40 | 75 |
| **They yield, and each keeps to its own share of the processors** | 12.7 | 49 |

A filter has one queue. A call wakes every receiver that sleeps, on the caller's processor, and a reply wakes the caller on the receiver's. So whenever two calls meet, two readers end up on one processor. A receiver that yields does not sleep, and mostly stays with its reader. With shares, two never meet on a processor. Eight readers on four processors should then take 23 µs, and we do not know why they do not.

## What was built

**A thread that Go counts apart.** Each earlier try had a goroutine wait in the kernel on one of the node's own few threads. It either held up the node, or paid Go's scheduler to hand that thread's work over. Now `cores.Dedicate` raises `GOMAXPROCS` by one, and the goroutine never gives that processor back. Neither side hears of the other. It waits in `ppoll`, since Go's signal ends that, and does not end the request for a call.

| Instead | Why not |
| --- | --- |
| A process or a C thread of its own | The bounds would have to lie in shared memory, and it would need its own reader of the WAL. |
| Keep the thread for good | Go's monitor then never sleeps, and signals it a hundred times a second. So it comes with 1,600 calls a second, and goes below 500. |

**Several of them,** one for each 10,000 calls a second and no more than there are callers. They yield after a reply. With 16 sessions that read 100 keys each, one thread gave 214 statements a second, four gave 270, and four that yield 512. Each also keeps to a share of the processors on which the busy callers may run. That took a parallel scan from 0.6 or 0.7 s to about 0.38, and four sessions from 265 or 332 statements to about 600. Shares of all processors did as well on four cores, but could leave a nest with one thread on a larger machine.

**No lock of their own for a primary's reads.** Each check first had to look for new WAL, under the tracker's lock, with a read of a page and a `statx`. Now four bytes tell whether a record follows, and the lock is shared. A standby no longer reads its unfinished record again for each call.

**Reads from the disk stay with the receiver.** They went to goroutines, each of which held the node's thread in `pread` until Go's monitor took it away. That let about one read overlap. The failed `RWF_NOWAIT` read has started the disk, so the receiver now just tries again, at about the time that such reads have lately taken. With 16 sessions on a dropped cache that gave 200 to 250 statements a second, for 83 to 109. At first that time was the mean of the successes. It included each timer's lateness, fed on itself, and made a read take a millisecond.

Smaller things, not timed apart: the caller's directory in `/proc` stays open, a read allocates nothing, a receiver opens files itself, and it keeps 16,384 of them in place of 1,024.

| Tried | Result |
| --- | --- |
| Reply to a call that had queued without `SYNC_WAKE_UP`, so that its caller stays where it was | With one thread, 322 statements for 214, and a parallel scan took 1.0 s for 0.77. Several threads did better. |
| The same for reads from the disk | Within the noise. |

Not tried: checking a run of pages at once, which would save 1 µs of 12 and widen the moment between check and read; and `kcmp` in place of `statx`, which would save 1.5 and is closed in containers.

## What it gains

**Both aims are missed on PostgreSQL 15.** These are three alternating runs on an otherwise idle virtual machine of 32 AMD EPYC cores. [large.sh](page-guard/large.sh) had eight cores, a table of 615 MB in memory, and 32 MB of buffers. The unguarded runs and the main job ran beside it, on other cores. Each scan is a run's best of three.

| | PostgreSQL or no guard, six runs | Before | After |
| --- | --- | --- | --- |
| `COPY`, s | 2.8 to 4.4 | 19.2; 13.5; 14.6 | 7.8; 7.7; 7.4 |
| Vacuum | 0.9 to 1.1 | 8.2; 8.7; 9.8 | 4.7; 4.8; 4.2 |
| Index build | 1.5 to 2.2 | 6.5; 5.7; 5.3 | 3.2; 2.6; 2.9 |
| A lone scan | 0.52 to 0.64 | 5.5; 6.0; 5.8 | 2.8; 3.3; 2.6 |
| A scan by three | 0.24 to 0.28 | 2.9; 3.1; 3.1 | 1.0; 1.0; 1.0 |
| Reads by key a second, 32 sessions | 23,300 to 27,000 | 4,216; 4,479; 4,645 | 9,408; 10,874; 9,064 |
| Statements of 100 keys, 1 session | 650 to 786 | 84; 88; 88 | 125; 142; 147 |
| 16 sessions | 1,960 to 3,032 | 151; 158; 168 | 514; 554; 741 |
| Updates by key | 6,531 to 7,771 | 4,811; 4,692; 7,091 | 7,482; 7,043; 7,591 |

A call costs about 30 µs on that machine, and 12 to 15 on the Intel one. The floor was not measured there. Four of nine scans by three took 1.6 to 2.8 s, we suppose while two workers shared a processor. Reads by key are held back by their lane, which runs them one after another on one or two backends.

The main job had 8 shards of 3 on ten cores, at scale 0.04, for 15 to 18 s.

| | Before | After |
| --- | --- | --- |
| 10 MB of buffers, 9,000 statements/s: CPU µs each | 837; 865; 872 | 834; 807; 790 |
| Its multi-shard p99, ms | 41; 61; 61 | 156; 45; 39 |
| Data inside the buffers, 12,000/s: CPU µs each | 592; 616; 586 | 573; 626; 583 |
| Its multi-shard p99, ms | 48; 52; 43 | 35; 55; 38 |

The run with 156 ms is unexplained. Go now has to wake the guard's thread before it can stop the node for a collection, which is the first thing to rule out.

Single runs on four crowded cores, before the shares:

| | Before | After | No guard |
| --- | --- | --- | --- |
| The main job on 2 shards with 12 MB of buffers, closed loop, statements/s | 3,247 | 4,547 | 6,742 |
| A backend's first read of a sparse table of 500 GB, ms | 51 to 152 | 23 to 37 | 2 to 4 |
| [A split](page-guard/split.sh) of 450 MB, s | 37 | 29 | |

That split is bound by the processors, with six members on them. Each half hashes every key twice, once to delete and once to verify, and the second pass uses one backend for each table. It could skip the rows that are older than the first pass, if the table's file is still the same. Each 256 pages also make and drop a function and a view.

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

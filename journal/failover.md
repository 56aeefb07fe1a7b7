# Failover

Since this was written, a member also [stops counting when its replay falls short](bugs/short-wal-stays-trusted.md) of what it has acknowledged.

*The elections stand. PostgreSQL's senders and its wait for a standby gave way to [the node's own sender](replication.md), and `ignore_invalid_pages` to [another way of recovery](upgrades-and-damage.md#recovery).*

The problem: replace a shard's primary within about a second, on unmodified PostgreSQL, without losing a write or serving a stale read, even when one of the three disks is empty or old. The current figures are in `docs/failover.md`. This entry says what was chosen and why. Only one design was built; the alternatives below were set aside by reasoning, unless a measurement is given.

## Members send state, not requests

The first sketch had a message for each step: canvass, report, appoint, join, admit, resign. Each needed a retry, a timeout and a rule for arriving late. In the design that was built, a member sends its whole state whenever it changes, and on a heartbeat, and works out its next step from the latest state of each peer. One sequence number deals with all lost, late and repeated messages. The core is about 900 lines with no I/O.

## Nothing durable in the node

A member must not go back on a promised term. Writing the promise to disk adds an fsync to each election, and is worth nothing on an old disk. But every term is stored in the meta nodes before anyone hears of it, so a starting member takes their term as promised. Positions come from PostgreSQL's WAL, with the timeline equal to the term. The one file that the node writes only catches operators' mistakes.

## Incarnations

Replacing a member while the old process still runs makes four members, and two disjoint pairs. So each start raises the member's incarnation in the meta nodes, and a restart and a replacement are the same case. Replication slots are named by member, term and incarnation. That also stops a standby whose node is paused from reconnecting, by itself, to a later primary whose history it has not checked.

The simulation found one real bug here, in its first 100 schedules. A message gave its sender's index and the roster of known incarnations, and the receiver read the sender's incarnation from the roster. A replaced member that had heard of its successor therefore spoke in its name. Two of the planted bugs first appeared to be found only because of this one. The planted-bug test now requires the same seed to pass without the bug. After that fix, "a member discards the only other copy" took 34,737 schedules to find. Planting it in every message, and adding faults that strike in the middle of a task, brought that to 228.

## Giving up data is a fault too

A member that rewinds or recopies is empty for a while. If it held one of the two copies of a commit, one lost disk then loses that commit. So the primary must confirm that the third member has the log up to the present. Otherwise the copy is made beside the old data. Always copying aside would be simpler, but needs twice the disk and rules out `pg_rewind`.

Likewise a member that cannot start PostgreSQL never reports itself as empty. One full disk shared by two members would otherwise elect the third, however far behind.

## Reading the log, not the statistics views

The usual fence empties `primary_conninfo` and polls until no receiver runs and recovery waits for WAL. From recovery's logic, that first wait can come before it has read what the receiver wrote last; this was reasoned, not reproduced. The node writes a mark into PostgreSQL's log pipe after the reload, and takes the second "waiting for WAL" line after the mark. A fence takes 6 to 9 ms, reading the position included.

The log solves a second problem. A standby takes no connections while its WAL ends inside a transaction that had over 64 subtransactions at the last checkpoint. After a power loss all three members can be in that state, with no primary to write the record that ends it. This was reproduced on 15 and 18. The node then gets the position from the control file after a clean stop, and promotes by signal.

The cost is a dependence on about a dozen log messages, so the log's language and format are fixed. The tests have been run on 15, 16, 17 and 18.

## Rewinding on PostgreSQL 15

In a run of 38 mixed faults, four rewinds failed and fell back to a whole copy. `pg_rewind` 15 takes the target's timeline from its last checkpoint, and the checkpoint that follows a promotion is spread out, so a primary that failed within minutes had none on its own timeline. On 15 a new primary now asks for an immediate checkpoint once it serves. Later versions look at the recovery position too, and are spared that burst of writes. [Now 15 is shown that position too](rejoining.md).

## A record torn at a segment's end

We killed a primary under `COPY`, and the shard committed nothing for 27 s, until the dead member was restarted. Over 1,800 faults under short transactions had not shown it. A bulk load flushes at the end of each segment, so both standbys' logs ended there, within a record. Recovery then waits for the next segment and never looks back. The standby that lost asked the winner for that segment on the old timeline, was refused, was fenced again, and so on for good.

Letting it learn the new timeline first would, by reasoning, have been worse: it would stream from the next segment on, and acknowledge a log with a hole. Restarting it with the tail erased would cost a replay from its last checkpoint, in the middle of a failover. So the fence writes that segment itself, empty and continuing no record. PostgreSQL rejects the torn record and goes back to its start, as it does by itself for a tear inside a segment. The test fails without this, and passes on 15 and 18. Of 14 later kills under a bulk insert, four left such a tear, and all 14 failed over.

One run deleted a primary's files under it during a bulk insert. The standby that lost the election then never started a receiver, and the shard waited for 100 s, until the run ended. Our unconfirmed reading is that the primary had streamed zeros from a segment made anew, which recovery rejects without end. Such a disk is outside the fault model; restarting the standby should mend it.

## Timers

A killed primary costs the rest of its lease, and a silent one the standbys' patience, each plus about 130 ms for promotion, barrier and start. The lease (700 ms) is shorter than the patience (1.1 s), so a stall in between delays answers and elects nobody. A primary that resigns says so, which ends its lease at once: that is why losing PostgreSQL alone is five times cheaper than losing the node. Two members must suspect before a term is taken, since taking one deposes the primary.

To see whether load alone elects anyone, four shards of three, with their gateways and meta nodes, were confined to two cores of an already overloaded machine, and given 1,000 sessions in a closed loop for 40 s. No term was taken.

A primary that could send but not receive went on counting as alive until its lease ran out, and the standbys' patience began only then. It now counts only for 300 ms after a grant has arrived. That took the median outage from 1.83 to 1.37 s (eight faults each, same seed).

A starting member waits out a lease that its last incarnation may have granted, unless that one was the primary. For two kills in a row this gave no gain that eight faults could show (median 2.33 s, against 1.95 s before). The time goes to waiting for the third member to be restarted, to its crash recovery, and to one lease. Releasing the lease early needs proof that the old process is dead and not just replaced, such as the same boot and address. That would save up to 0.6 s in a double fault, and was not built. Those figures run from the first kill. Counted from its own kill, with the nodes restarted at once, the second outage is 1.04 to 1.35 s (seven pairs).

## A primary that is alive and useless

A query with a timeout would catch a hung disk, but also fires on a machine that is merely busy. So each test is a comparison: the primary must fail for several pulses at something that a standby does quickly in those same pulses. For commits, any progress of replication counts as success, so a large backlog is not a stall. Four shards confined to two cores took no term under 1,000 sessions that wrote, nor under 300 that only aggregated.

A stalled primary has WAL that nobody else has, so it would win the next election. It therefore withholds its report for 5 s while the two others can elect. It also resigns before PostgreSQL has stopped, since on a hung disk that may never happen; this is safe for the same reason as a paused node is.

With one standby down, a stalled primary stays. The other standby may lack commits that the dead one acknowledged, so it cannot be elected without the primary's report, and would then need that same stalled member to replicate to. No two healthy members are left, and the promise to serve does not cover that.

A backend that is terminated from outside as its commit begins ends the term. The node cannot tell that from a commit that was cut short while it waited for a standby, which is visible and unreplicated. It costs one 0.14 s election and no error, and only the machine's operator can cause it, so it has no special case.

## A primary that gateways cannot reach

Two designs were built. In the first (last in 86e070d), gateways complained through the standbys, and a primary that heard from no gateway at all handed over. Handing over for one gateway's sake could bounce the shard between two, and would let one bad machine force an election on every shard. So a gateway that alone was cut off could not use the shard.

A gateway that can complain to a standby can also be served through it. Now the standby copies the link's bytes to the primary. That covers one gateway as well as all, needs no election, and left the primary with one reason fewer to examine itself. With all gateways cut off, the outage went from 4.94 s at the median (three faults) to 3.55 s (seven); 3 s of either is the link's silence.

## The result of a commit whose reply is lost

An autocommit write takes one trip. Its rows used to be queued for the gateway just before the commit, with nothing to show that they had arrived. If the commit survived and they did not, the client got 08007. Under 64 writers that happened twice in 12 kills and 5 pauses of a primary, both times to statements without `RETURNING`.

Waiting for a receipt would add a round trip to every such write. Storing every result with the outcome would keep megabytes for a day. So a result of up to 128 bytes, which is nearly all of them, is stored, and a larger one waits for its receipt. The common path lost a frame and gained about 15 bytes of outcome row. `sluice verify` now fails any 08007 that comes before the time to settle has passed.

## The dip after a gateway dies

On 64 shards, killing one gateway of twelve and one primary had cost up to 63% of the goodput for 8 s. We guessed at logins and at admission. On 12 shards and three cores, the primary's death alone hardly showed, and the gateway's brought the whole dip. Processor time by process gave the cause: the shards' own connections took nine times their usual share, and over a hundred new ones were started.

Those were outcome lookups. A batch could leave every 5 ms, so 250 lookups over three seconds hardly shared any, and each was a read and a replicated write on every shard. Now a gateway has one batch under way, and gathers for 100 ms when several wait. A shard runs one lookup at a time, and drops those whose caller has gone, which also keeps a stall from leaving work behind.

Statements a second from the kill on, of 1,500 offered by 3,000 sessions, with one of three gateways and one primary killed:

| | 0 | 1 | 2 | 3 | 4 | 5 | single-shard p99 of the 14 s run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 697 | 396 | 680 | 1,222 | 2,538 | 3,052 | 2.6 s |
| after, with reads and fences in turns of their own | 947 | 2,055 | 1,490 | 1,630 | 1,493 | 1,457 | 0.4 s |
| after | 916 | 984 | 1,170 | 1,177 | 2,446 | 2,562 | 1.4 s |
| after, one of six gateways | 1,007 | 1,503 | 1,742 | 1,778 | 1,644 | 1,534 | 0.6 s |

Each row is one run on a shared machine. What is left seems to be the load generator's: it had one core, and a login costs it 2 ms, against 0.5 ms on the gateway. In the third row that core was about full.

## What replication costs

Under the main job, WAL receivers take 13% of the servers' processor time, senders 6% and replay 6%. The cost is per flush and not per byte: fifteen times the WAL raised it by under a tenth. Each flush wakes a standby's receiver and its replay, and the receiver reports three times (written, flushed, replayed), each of which wakes the sender.

Settings were switched every 5 s within one run (2 shards of 3 on three cores, PostgreSQL 15, 2,800 or 3,500 statements/s). The figures are replication's time divided by that of Sluice's own processes, which cancels most of the machine's noise.

| Setting | Rounds | Control |
| --- | --- | --- |
| `wal_sync_method=open_datasync` | 0.57, 0.56, 0.57, 0.56 | 0.63, 0.61, 0.59, 0.65 |
| `commit_delay=500`, one sibling | 0.61, 0.60, 0.60 | 0.64, 0.62, 0.64 |
| `commit_delay=1000`, two siblings | 0.58, 0.56, 0.61 | the same |
| `wal_receiver_status_interval=10s` | 0.67, 0.64, 0.64 | the same |
| `wal_init_zero` and `wal_recycle` off | 0.66, 0.65, 0.66 | the same |
| `wal_compression=lz4`, after a checkpoint | 0.66, 0.65, 0.67 | 0.64, 0.68, 0.63 |
| `wal_compression=pglz`, after a checkpoint | 0.67, 0.63, 0.64 | the same |

None was kept. The best saves 2% of the whole. By reasoning, `open_datasync` would slow bulk loads and catching up, since every write waits for the disk, and `commit_delay` holds each commit's locks longer. lz4 halves the bytes after a checkpoint (7.0 to 3.5 MB/s) at no cost, but not every PostgreSQL is built with it, so it is only advised. pglz made the backends 40% dearer.

`open_datasync` first seemed to save 30% of the receivers' time. After a reload the receiver keeps its segment open without `O_DSYNC` and stops calling `fdatasync`, as far as we could tell from its halved context switches; a forced segment switch removed the gain. That is one more reason why operators may not change this setting.

Not tried: `hot_standby=off`, since the node asks its standby for positions; and pausing replay to do it in bursts, which by these counts could save 6% of the whole but would add a state to fencing.

## A primary that could not restart

After `kill-all`, once in 1,942 faults, a shard never served again. Its last primary panicked at every start with "WAL contains references to invalid pages", and after a restart of all three an election needs all three.

It had been promoted 22 s earlier, and its first checkpoint had not ended. Until then PostgreSQL leaves the minimum recovery point at the promotion. Started as a standby, it believed itself consistent there, and objected to a page that autovacuum had truncated away later. Plain crash recovery would have read on to the truncation. A shard of one member fails the same way, and the test that reproduces it uses one.

A server whose checkpoint is on another timeline than its minimum recovery point now starts with `ignore_invalid_pages`. With that setting, a copy of the failed directory replayed to its end, and 667a098 passed 1,087 more faults. The price is that the setting lasts until that server next starts, and that a standby which has just followed a promotion may get it too, so a page that is really missing would only be logged. Two other ways were reasoned about and not built: a checkpoint before serving lengthens every failover, and clearing the point means writing PostgreSQL's control file.

In that run the gateways did not start either, although shard 0 served. One transaction was in doubt, perhaps a migration; the cause was not confirmed.

## Paths

PostgreSQL refuses to run as root, its user cannot enter `/root`, and a socket's path is limited to 107 bytes. Opening the parents up, or keeping links in `/tmp`, changes or depends on things outside the node's directory. Instead PostgreSQL inherits the directory as an open file, and knows it only as `/proc/self/fd/3`. That ties shard nodes to Linux.

## Idle cost

With 192 idle members on one machine, a standby's node took 4.45 ms of CPU a second and a primary's 8.46 ms. Slower heartbeats would need a longer lease, and so a longer failover. But the heartbeats were not the cost: a standby got five a second and switched context 128 times. A trace showed Go's monitor thread, which each runtime timer and each ordinary system call wakes, and which then polls for a while. Even reading the clock woke it, and so did a timer that had been put off.

Now the election's timer is a `timerfd` that is read behind the runtime's back, and links, the oracle's client, the holders and the disk check share one pulse. A paused PostgreSQL is found by `waitid`, not by polling. The same cluster then took 1.29 and 2.06 ms, with 12 and 20 switches: 0.30 of a core for all nodes, down from 1.11 (one run each, on a busy machine). The PostgreSQL servers take 0.19 either way.

WAL segments are 4 MB, not 16, because every member starts with several and a promotion copies one.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Full disks

All members hold the same data, so their disks fill together. Each keeps a **reserve**: a fiftieth of its size, at least 96 MiB and at most 1 GiB, and no more than a quarter.

| When | These get 53100 |
| --- | --- |
| The primary reaches its reserve | The largest sorts |
| The primary or both standbys do | Transactions that go on writing while the disks lose a few MiB, but for `DELETE`, `TRUNCATE`, `DROP` and `VACUUM` |
| Half of it is gone on both standbys, or on a primary without any | Every `INSERT`, `UPDATE`, `MERGE`, `COPY FROM`, `CREATE` and `REFRESH`, also inside another statement; writes of large objects; calls of code that writes. So does any statement that takes a quarter of the room that it found, as a large `DELETE` can by its WAL, its triggers or the feed. |
| Three quarters are gone there | Also a `DELETE` that runs stored code |

Reads, commits and rollbacks go on. Writes resume by themselves once there is room. A failed statement keeps the room that it took until its tables are vacuumed.

To free room, `DROP` or `TRUNCATE` a table. Or `DELETE` in small batches, and then run `VACUUM FULL` on the table if its remaining rows fit in a quarter of the free space. Deleted rows count until no snapshot can see them, so wait some seconds first. Plain `VACUUM` gives the disk only a table's empty end. If a trigger keeps the deleted rows, disable it first, or truncate the table that it writes. The feed keeps only a deleted row's replica identity.

A primary with under 32 MiB free hands over, unless the standbys have spent half of their reserves too. If large sorts hold its room, it first takes up to 10 s to stop them.

Every 5 s each member fits its limits on WAL and temporary files to its free space.

### PostgreSQL

Sluice runs PostgreSQL 15 to 18. Without `--pg-bin` or `$SLUICE_PG_BIN` it takes the programs from the `PATH`, else the newest in `/usr/lib/postgresql` or `/usr/pgsql-*`. All members need the same major version, with the libraries of `dblink` and `pageinspect`: Debian's package has them, and others may keep them in a `contrib` package. Under root, PostgreSQL runs as the user `postgres`, else `nobody`, who must be able to run those programs but needs no access to the node's parent directories.

Sluice relies on the format of PostgreSQL's snapshot files, which differs even between minor releases. So before a member uses new programs, it learns the format from a scratch server and proves there that running subtransactions stay hidden. That takes about a second and 30 MB of disk. A member whose programs fail is unhealthy, says why, and stands in no election.

Sluice writes PostgreSQL's configuration at every start, from the shard node's flags. It turns `jit` and `update_process_title` off, and sets `random_page_cost` to 1.1, `work_mem` to 16MB, `checkpoint_timeout` to 15 minutes and the time zone to UTC. It keeps dynamic shared memory out of `/dev/shm`. `--pg-setting` overrides all these. It takes only settings on which no promise rests. `ALTER SYSTEM` does not last. If your PostgreSQL was built with lz4, `--pg-setting wal_compression=lz4` halves the WAL that follows a checkpoint, for no processor time that we could measure. PostgreSQL's log goes into the node's, without statements, details or repeats, at up to 100 lines in 10 s. An entry of over 128 KiB is dropped.

Each member has the kernel write what a bulk load appends as it comes, so that gigabytes do not reach the disk at once later.

The shared buffers lie on huge pages if you reserve enough with `vm.nr_hugepages`.

Databases are UTF-8. Text sorts by its bytes (`LC_COLLATE` is `C`), so the order is the same on every machine; `upper` and `lower` know Unicode (`LC_CTYPE` is `C.UTF-8`). Data checksums are on, except in clusters made by 0.1.0.

A column may ask for an ICU or libc collation, whose order depends on the library's version, and so do `upper`, `lower`, patterns, text search and `citext`. A standby whose libraries are not the data's says so in `sluice status`, and is given no primary by itself. If it takes over, it rebuilds the indexes concerned before it serves. An index that cannot be rebuilt stays invalid, and so does every one that calls a function of yours, since that may depend on the session's time zone, search path or other settings. It refuses to serve if rows would belong to another partition. After a change in the C library, that is every index with an extension's operator class, or an expression that does more than compare.

The local socket is in a directory that only the node and PostgreSQL's user can enter. The TCP port takes only the other members, by SCRAM with a password derived from the cluster's secret. Off loopback it needs TLS 1.3, with the login bound to the channel.

Idle, each member takes 50 MB of disk and about 1% of a core: a primary's node 8.7 ms a second, a standby's 7.4 ms, and PostgreSQL 1.6 ms. (`sluice up --shards 2` on 32 AMD EPYC cores that other work kept at a load of 95; scheduler statistics over 20 s, twice.)

### Limits

- A primary with a hung disk or blocked replication is replaced only while both standbys have caught up, since one alone may lack acknowledged commits and could not replicate its own. Reads that are only slow, or hang only for some files, are not noticed.
- With one member down, a shard does not survive the reboot of another's machine. Two members cannot tell a sound disk from one that was put back then.
- With one member down, a primary that has crashed must read its changed files before the shard commits again.
- Many short transactions, or a query that only sets hint bits, can outrun a standby unpaced. Its lag then shows in `status`.
- A gateway that reaches any shard is ready, even if it is cut off from all members of another.
- Only gateways take a detour to a primary. If two primaries cannot reach each other, a prepared transaction that has also lost its gateway waits until they can.
- Without the page guard, reads lack the rows of a zeroed or outdated page until the scrub reaches it, which takes hours on large data, and those of a cut file for about a second. What a statement stores from them is replicated. An index other than a B-tree that grows in that second is spoilt on every member, and needs `REINDEX`.
- As on a single PostgreSQL, `EXCEPTION WHEN OTHERS` can catch the error for a missing file in a shard of one, without the page guard, and for the files of temporary tables and sorts. So it can if a primary's node dies in the moment of the removal, the other two do not elect without it, and the file has been put back or was made after the last checkpoint.
- After an upgrade from 0.3.0 or before, a restore of an earlier release's backup, or a gap in the WAL of a shard of one, a page may have no bound until it is written or the scrub has read it. Damage from before then is noticed only if the page is zeros, and another member answers that it has it written. A flipped bit in a multixact that the scrub has not read since its checkpoint is not noticed either.
- A table's new page may be cut off unnoticed in the moment before its record is flushed. An index that is being built may get an outdated page unnoticed, and an SP-GiST index a zeroed one. If a primary draws from over 1,024 sequences, the further ones may go back by up to 32 values until the scrub has read them.
- A cluster that 0.1.0 made has no checksums. Its zeroed and outdated pages are noticed, but not changed bytes. To get them, move its data into a new cluster.
- No copy can be taken of a primary whose files fail the scrub. If it is the only member with data, drop what is damaged.
- An old disk shows no sign of its age after a reboot. Beside a second bad disk it can cost commits with no warning.
- A former primary takes a new copy in place of a rewind if it finished a checkpoint that no standby received, and the one before lies further back than a quarter of `--max-wal-mb`.
- Placement counts primaries, and not their load or a machine's size.
- A shard of one cannot tell that its disk was put back to an earlier time within the same term.
- Raising `--max-backends` restarts the standbys' PostgreSQL when a primary with the higher value takes over. Lowering it limits the backends, but not `max_connections`.
- As on a single PostgreSQL, a crash leaves behind the files of relations that open transactions had made.
- Tablespaces are not replicated.

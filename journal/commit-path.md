# How near can a multi-shard commit get to its floor?

**Nothing here is in the product.** Two steps were built, and neither won whole runs. Only a log that all members of a machine share gains much. Beside that, votes in place of `PREPARE` gain little more than a `PREPARE` that does not flush. [What to build](#what-to-build) is at the end.

## The problem

A multi-shard commit has two durable steps: the votes, and the home's decision. Each waits for an [epoch](epochs.md), the primary's flush and a standby's flush, in a row. Each participant then flushes again, for `COMMIT PREPARED`. At 14,000 statements a second those waits are 9 to 12 ms of a checkout, whose median is 15 to 21.

The proposal was that the nodes keep the log, and that a participant's statements go into it in place of `PREPARE`, to be redone after a failover. To replace today's protocol it has to hold a rate 15% higher.

## The floor

| One write of 16 KiB and its sync, on ext4 without a journal | µs | Of that, processor |
| --- | --- | --- |
| Into a file that has its blocks | 136 to 186 | 79 to 98 |
| The same, with `O_DIRECT` | 148 | 78 |
| Into a sparse file, as a young standby's segments are | 263 to 329 | 117 to 153 |

With both disks written side by side, and round trips taken as 0.1 ms, the two steps and the gateway's two trips need **0.7 ms**. So the disk is not the cost. `fdatasync` was 3.7% of the samples in a profile of 3 shards. The rest is epochs, and about 14 wake-ups for each participant, most of which wait for a busy core.

With no durability at all, the last row below, **a statement costs 18% less**. No design can save more.

## Each lever by itself

Eight shards of 3 on ten quiet cores, scale 0.03, 2,500 sessions, one export, 14,000 statements a second. [The variants](variants/commit-path-turns.patch) took 18 turns of 1.1 s each, on six fresh clusters. Figures are medians over turns, **which leave stalls out**. The CPU's standard error is 4 to 7 µs. "Widest" is the median of interactive checkouts of 13 statements or more.

| Variant | µs a statement | Checkout's median, ms | Widest | p99 | Disk writes a second |
| --- | --- | --- | --- | --- | --- |
| As it is | 538 | 17.8 | 42 | 62 | 13,300 |
| **Today's protocol** | | | | | |
| The standby's node writes the WAL, in raw calls | 531 | 17.5 | 40 | 59 | 13,700 |
| Backends preempt while they commit | 541 | 17.9 | 38 | 50 | 12,900 |
| Votes wait for no epoch | 560 | 14.0 | 42 | 55 | 16,300 |
| All three | 538 | 12.6 | 38 | 49 | 17,600 |
| The first two, and votes are WAL records in place of `PREPARE` | 534 | 15.4 | 36 | 51 | 11,000 |
| **A log for each member** | | | | | |
| With `PREPARE` | 538 | 12.9 | 36 | 52 | 23,100 |
| With votes as WAL records | 520 | 9.0 | 31 | 45 | 16,700 |
| With votes in the log itself | 516 | 9.5 | 31 | 54 | 16,900 |
| **Two logs for all shards**, with votes in them | 480 | 7.2 | 25 | 36 | 9,100 |
| **Bounds** | | | | | |
| Votes only in memory | 514 | 10.0 | 31 | 41 | 8,800 |
| Nothing is durable | 440 | 5.2 | 22 | 35 | 400 |

The logs are stand-ins. They sync as many bytes as the WAL has grown, but nobody pays for reading those, and no network lies between.

- **Sharing the log is most of the saving.** Logs for each member cost 61 µs, and shared ones 31. A shard has about 220 votes a second, here and [at full size](where-the-time-goes.md), so its own flushes have little to gather.
- **A vote need not be a record of the log's own.** As an ordinary WAL record it costs the same. So the log need know of nothing but WAL.
- **Preempting is no sure gain.** On the first two clusters, which ran slower, its p99 was 88 ms against 66. On three crowded cores it was 127 against 71.

## Whole runs

The same shape, in runs of 18 s, with each variant as a switch in one build. [Each of three fresh clusters](variants/commit-path-runs.patch) ran all six, in random order. The CPU includes the logs'. Nothing was refused, and every check passed.

| Variant | Offered | µs a statement | Checkout's median, ms | Its p99 | Single-shard p99 |
| --- | --- | --- | --- | --- | --- |
| As it is | 14,000 | 579; 588; 543 | 20.5; 21.0; 15.2 | 87; 152; 63 | 41; 69; 31 |
| Prompt votes | 14,000 | 603; 566; 560 | 17.7; 13.4; 12.5 | 127; 190; 100 | 62; 77; 45 |
| Those, and the standby's node writes | 14,000 | 575; 582; 546 | 17.4; 16.1; 10.8 | 174; 91; 55 | 83; 41; 25 |
| As it is | 16,100 | 524; 521; 497 | 24.6; 23.0; 18.2 | 137; 172; 95 | 64; 88; 45 |
| Shared logs, and votes as WAL records | 16,100 | 493; 465; 464 | 12.9; 8.6; 8.6 | 162; 50; 109 | 70; 20; 51 |
| **Shared logs, and `PREPARE` on a primary that does not sync** | 16,100 | 502; 505; 457 | 12.4; 15.4; 8.6 | 93; 190; 60 | 41; 94; 21 |

**No run held 50 ms.** At a rate 15% higher, each design with shared logs had a lower median than today's in all three clusters, and a lower p99 in only one. In every row the p99 is about twice the single-shard one, also where commits hardly wait. So stalls that hold up all transactions decide these runs, and no commit path can show its worth until they are gone.

At the same rate, votes saved 6, 11 and 7% of the CPU, and the unsynced `PREPARE` 4, 3 and 8%. Three runs cannot tell those apart. The last row had `fsync` off, so it pays for no checkpoint's sync, nor for the order of writes that is described below.

## What was built, and lost

### Prompt votes

[This patch](variants/prompt-votes.patch) lets a `PREPARE` start at once and sends its WAL at once, unless under 12% of the machine is idle. A commit waits for the last of its votes, and so loses most of an epoch today. It took 2.7 to 7.6 ms off the median. But the p99 was worse in all three whole runs, and a full-sized cluster is short of flushes already.

### The standby's node writes the WAL

In [this patch](variants/standby-writes.patch) a busy standby's node writes into the receiver's own segment, syncs, raises its floor and acknowledges. The receiver gets the same bytes ten times a second. PostgreSQL still makes every file, and finds the bytes when it recovers, so no other rule changes. [The relay's entry](relay.md#what-is-left) had guessed at 3%.

| How the node writes | Standbys' nodes and receivers, before and after | |
| --- | --- | --- |
| Raw calls | 67 and 47 µs a statement; 83 and 51 with prompt votes | A disk that hangs would stop the node, with its leases. |
| Ordinary calls | 94 and 99 | Go hands the processor to another thread each time. The nodes woke 8,100 times a second, not 4,100. |
| io_uring, as built | 97 and 90 | The kernel's worker is woken in the receiver's place. Most containers forbid it. |

The first row is from the turns above. The others are of 3 shards on three crowded cores: one run each, and 36 turns each. So the only form that pays needs a process that may hang, which is what a receiver is. With prompt votes it took 15 to 29% off the median for no CPU, and did nothing sure for the p99. That is too little for a second writer of the WAL.

A model of the receiver and its disk runs the real decisions. With two other tests it catches ten planted bugs. A test on PostgreSQL 15 promotes a standby whose receiver was frozen before the last commit. `sluice verify` was clean through 27 faults, four of them losses of power, but we did not count how often the node wrote in that run. `test/failover` was not run.

## Designs that were only reasoned about

| Design | Why not |
| --- | --- |
| Send the WAL while the primary flushes | It saves one flush of a step, 0.15 to 0.5 ms, and no wake-up. The row with a log for each member and `PREPARE` includes it for the home. |
| The home prepares too, and all votes together are the decision | One durable step, and one more `PREPARE`. The decision is then on no one shard. |
| The home's commit carries the participants' statements | That is the row with votes in memory. A new primary cannot know which rows are promised until every shard has answered. A copy in a standby's memory mends that for a failover, but not after a loss of power. |
| The gateway logs all votes on the meta nodes, beside its tick | One shared write, and a failover needs those nodes anyway. At best it equals votes in memory. It needs all of the redoing below, and a second store that survives a bad disk. |
| A new primary forges the `PREPARE` record of each open vote | Nothing is run again. But members' logs would differ on one timeline, and a dying primary's backends log aborts for those transactions. |

### What redoing a vote would need

The proposal lists some conditions. Reading the code gave these as well.

- **A voter's backend that dies lets go of its rows before the node knows.** Another transaction can take one and prepare, in a single pipeline. The redo then waits for that one, or fails a check, and the shard never serves. Ending the term is not enough.
- **An aborted vote must be withdrawn in the WAL before its rollback**, or it is redone on rows that have changed.
- **Any role can call `pg_logical_emit_message`**, so a vote must be signed. Rows of a table, written by the node, avoid that, and survive copies, rewinds and restores unaided.
- **`shardwire.Access` does not say that a statement gives the same result again.** `now()` and defaults need a new proof in the planner.

## What to build

First remove the stalls, and repeat the whole runs. If shared logs then hold 15% more, build the last row of that table: **keep `PREPARE`, take the sync out of the primary's backends, and make WAL durable in one log for each machine.** It runs nothing again, serves all SQL, and leaves the commit protocol and its simulation as they are. The node goes on reading the segments, and needs no access to PostgreSQL's memory.

1. **Hold other writes behind the WAL.** The [page guard's](page-guard.md) filter can answer `fdatasync` with success. In 8 s of the main job with a checkpoint, all 822 such calls of PostgreSQL 15 were on the WAL, and all other syncs were `fsync`. But PostgreSQL then writes pages, the commit log and its control file, and removes files, in the belief that their WAL is safe. The guard must hold each of those until it is. That run wrote 5,000 pages, each of which would be a trapped call. The filter cannot yet tell the commit log's writes from the WAL's, since both come from shared memory. **Settle that first: without it, redoing votes is the way.** Unguarded members keep today's path.
2. **Let the node sync its primary's segments,** before it sends them. No rule of replication changes, and `COMMIT PREPARED` stops flushing. This can be crashed and measured by itself. It was not priced, and a sync in the node has the costs of the table above.
3. **Add the machine's log,** as a process that may hang, to which primaries connect directly. A hop through the standby's node would bring back its wake-ups. It raises the member's [floor](floor.md) before it acknowledges, and stops at a fence. Two members of a shard never share one, and a damaged one puts all its members in doubt. A member copies its entries into its segments before PostgreSQL starts, and they are dropped once those are synced.
4. **Write both logs side by side.** A standby may then be ahead of its primary's disk. `CheckFork`, `writtenMark` and the standby's `sharedMark` in `shard/postgres` all assume that it never is.

The stand-ins had eight primaries to a log. A machine with fewer gains less, and with one, the design with votes gained 4%.

## Looked at again

With the stalls partly explained, the first step above was weighed once more and not begun. Shared logs saved 3 to 11% of the processor time here. [Longer epochs for patient clients](patience.md) take 4% out of the same flushes with no change of protocol, which leaves less to gain. And the widest checkouts, which make the p99, spend about a sixth of their time in the commit.

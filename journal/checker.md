# Judging a history

## What to record

Transfers with a sum find torn reads and little else: a lost transfer keeps the sum, and so does a stale snapshot. Registers with a linearizability search do not scale to millions of multi-key transactions. So each write appends its transaction's number to a list in the row, as in Jepsen's Elle. Two changes made that cheap:

- Reads return only the list's length and last entry. The whole lists are read once, at the end. That gives the order of versions even for writes whose reply was lost.
- Every half second the load moves on to fresh rows, and no transaction spans two such generations. Lists stay short, and each generation is a small graph. 660,000 transactions were checked in a few seconds. The price is that a cycle through two generations is not seen, though it could only be made of edges in time and would be a very long one.

The graph has a node for each snapshot and one for each commit, so snapshot isolation is plain acyclicity and write skew needs no special case. Real time adds a chain of instants. On one plain PostgreSQL, 27,000 transactions gave no cycle, which was the first test for false alarms.

## The check that was too strict

The first version put every snapshot into the order in time. Two runs of 116 faults, with 1.3 million transactions, each found one cycle. Both went through a READ COMMITTED read of one row. It lacked a commit that was still under way, and whose timestamp was below that of something already over.

Nobody had seen that commit or been told of it, so no promise was broken. A single-shard read takes no tick, and closing the gap entirely would cost it one. The choices were to fail runs for something unpromised, to stop looking, or to keep the finding apart. Such reads are now held to exactly the promise: they must show whatever was acknowledged or seen before they began. To make up for that, a commit now counts as seen from the reply of any statement that showed it, and not just from a transaction's first. The full order is still checked, as `strict-order`.

The same runs found a plain bug: killing a postmaster could give a reader PostgreSQL's 55000 from the snapshot import, where a restart was due.

A later run showed a hole in the checks. A client had waited 90 s for a reply, and this passed because its gateway was killed in the meantime. Any wait over 40 s now fails. That hang was the tool's own: pgconn can leave a goroutine reading after login, which took the first reply of about one connection in a thousand on a busy machine.

## A read of a commit that was then lost

One run of 150 postmaster kills gave one real-time violation. An autocommit read returned a write; after the failover the write was gone, until its silent retry committed it again. A backend whose postmaster dies stops waiting for its standby and makes its commit visible. The batched reads allowed one commit to slip in while they ran, on the reasoning that whatever is visible has been replicated. They now run again if that commit is still pending. The cause was read from the record, the logs and the code; it is too rare for a clean rerun to prove the fix.

## Planted bugs

A model database with 22 switchable bugs proves each check in a second. It cannot show that the *load* provokes a bug, so six are also planted in the real source, through `go build -overlay`. One run each:

| bug | run | found |
| --- | --- | --- |
| no snapshot import | 2 s | 267 torn sums; a cycle in each generation |
| a lookup says aborted without a fence | 3 s | 79 wrong lookups |
| no silent retries | 3 s | 288 needless restarts |
| participants roll back one commit in 40 | 3 s | 40 lost writes |
| the last tick instead of a new one | 5 s | 10 real-time cycles |
| commits do not wait for a standby | 2 faults | 58 lost writes |

The last one taught the most. Four times isolating the primary from everyone found nothing, because a primary that cannot reach a gateway acknowledges nothing. It shows when the primary is cut off from its standbys alone. Three of my first attempts at these bugs never reached the checker: the start-up test of snapshot files, or the first DDL, failed before the load began.

## Partitions

Relaying every link through the tool would have needed no root, but it turns a refused connection into an accepted and closed one, and hides TCP's own back-off. Each node gets a network namespace instead, with the tool's as the router, and a partition is a `blackhole` rule there. Nodes then have addresses off loopback, so these runs also use the encrypted links of a real deployment.

## A second reading

The first checker's load was all updates of one distributed table, under one fault at a time. Savepoints, reference tables, `COPY` and DDL each have a path of their own through retry and commit, so they were added as further kinds of cell, which kept the order check unchanged. A loaded row is a cell with one version, in a table without a unique key, so that a row loaded twice stays to be found. A migration writes its number into a column's name and into every row, and a reader that sees two numbers has seen half of it.

The first bug planted for that check, a participant that rolls back a migration, proved nothing: the shards' schema versions then differ for good, and no final read succeeds. Removing the shard's schema check gave 21 mixed reads in 15 s, and no other check noticed them.

One older planted bug had silently stopped being a bug, because each commit now sets `synchronous_commit` itself. It only runs with `-long`, so run that after any change to the commit path.

None of this found a wrong answer. Reading the manual as a user did find a fault that load hides: after any DDL, logins and idle gateways needed shard 0 before they could use any other shard. Under load a gateway catches up within milliseconds, so `sluice verify` could not see it.

## What only the long runs found

- **A hang that broke no promise.** In 1,621 faults every check held, but the report's longest wait was twice a large COPY of 40 s that ended only when its gateway was killed. We blamed the failovers beside it. Making every COPY large reproduced it within a minute, and the stacks showed DDL as the cause: one shard found the schema stale, and the gateway waited for the others, which waited for input.
- **A wrong answer in 966,000 generated statements.** `UPDATE t SET key = NULL` moved rows whose key was distinct from the new one and updated those where it was equal. Rows with a NULL key were neither.
- **Locks that outlasted their transaction.** `FOR UPDATE SKIP LOCKED` once skipped every row of a reference table, on a saturated machine. [Commit](commit.md#locks-end-before-the-reply) has the race that can cause this, and its fix.

## Loads that had to be aimed

Planted bugs showed which paths the load did not reach. A lock that outlasts ROLLBACK is met soonest by a transaction that already has its backends. Guessed turns were never reached, in 93 s of a build that leaked them, until clients ran a transfer again after 40001; then 3 s were enough. Two bugs were planted and not found, and were taken out again: the torn record at a segment's end, because other clients' commits keep flushing the log, and a shard's refusal after a result.

## The runs of 22925f0

Seeds 600 to 604 and 606 ran 23 minutes each, with 1,823 faults and 6,571,646 transactions. Seed 605 ended after 119 faults.

- **605 failed `recovery`.** A primary [could not restart](failover.md#a-primary-that-could-not-restart). Fixed in 667a098.
- **603 and 604 failed `snapshot`.** A READ COMMITTED read on a transaction's own backend lacked a commit that had its timestamp, after the session had seen a later one. We first took this for the anomaly that `strict-order` excuses. The check was left as it is, and since 9b43f7b [such reads wait](snapshots.md).

With both fixes, those three seeds passed 136 faults and 609,388 transactions. At the old rate, a run of that size would pass five times in six without the second fix, and a seed does not repeat the timing. The fix's own test failed three times of three without it, and passed three of three with it.

## Long runs of the first core

| run | commit | faults | transactions | result |
| --- | --- | --- | --- | --- |
| seeds 603 to 605, 195 s each | 9b43f7b | 136 | 609,388 | every promise held |
| seeds 620 to 626, 700 s each | 667a098 | 1,087 | 3,922,663 | every promise held |
| seven machines, with `--dsn`, 15 minutes | 22925f0 | 65 | 773,101 | every promise held |
| built with `-race`, 12 minutes | 22925f0 | 159 | 111,341 | every promise held, and no race |

The first two rows are `sluice verify` with every kind of fault, on 2 to 4 shards. Odd seeds used PostgreSQL 18, and even ones 15. The first ran on one shared 32-core machine, and the second on 8-core machines.

**No one commit has yet passed 1,000 faults and five million transactions.** Longer runs of 22925f0 [failed three times](#the-runs-of-22925f0), and led to the fixes in 667a098 and 9b43f7b. The second is for a `snapshot` failure that came twice in 6.6 million transactions, so the first row is too short to show that it is gone. The evidence for that fix is a test in `test/failover`, which fails without it. By reasoning, [a narrower gap](snapshots.md) remains, and `sluice verify` could still fail on it.

The seven machines had 34 losses of power, which drop unsynced writes, 24 partitions and 7 clock jumps of an hour. Sixteen of the losses took all three members of a shard at once, and eight of those every meta node too.

On 22925f0, `test/simulation` and `internal/shard/election` each passed with `-schedules 100000`.

What a fault cost others on that core:

| case | measured |
| --- | --- |
| A killed gateway's locks are free after | 25 ms at the median, 44 ms at worst |
| A paused gateway's locks are free after | 3.3 s at the median, 3.4 s at worst |
| From a kill of shard 0's primary to its next commit | 0.95 s at the median, 1.17 s at worst |
| p99 on other shards, before and meanwhile | 22 ms and 22 ms |
| The same for another shard | 0.90 s and 1.02 s; 22 ms and 23 ms |

The first two rows are of four faults each, on an overloaded 32-core machine: `go test ./test/audit -run none -bench . -benchtime 4x`. The others are of ten kills each, with that benchmark's load on seven 8-core virtual machines, whose tunnelled network gave a median of 10 ms. The load is 400 transactions a second on 3 shards of 3, while 160 other sessions wait for the lost shard. With the whole cluster and its clients confined to four cores, p99 rose from 10 to 40 ms and from 16 to 35 ms (eight faults each), so the aim of at most double is missed there. [Failover](../docs/failover.md#how-long-it-takes) has the times of that shard itself.

## Checking the second core

The core, replication, ids and sequences had been rewritten, and the promises had grown. Most new checks needed no new kind of record. A ticket, a row in a migrated table and a row whose key a trigger changes are all cells with one version, so the old checks judge them. Three needed rules of their own:

- **The lock rule.** Sellers of one stall that took effect must have counted 0, 1, 2 and so on. A limit of tickets would notice a stale count only at the last one.
- **Sequences.** Only committed values count as given, since PostgreSQL too may give an uncommitted one again after a crash.
- **Notifications.** We thought of adding a listener's order to the graph, and dropped it: a read of one shard is not promised to fit that order. It is compared with real time and with each cell's list. Hearing of a commit counts as knowing it, which checks that the sender's rows can be read.

### The moving snapshot

A REPEATABLE READ snapshot used to lie between the transaction's start and its first answer, and may now lie anywhere up to its last. That gives up only what the [guarantees](../docs/guarantees.md) do. There is still one event for it, which must explain every read and every replaced version, also of a transaction that never commits. That last part found the one wrong answer below, and a build whose snapshots move regardless is caught in 3 s.

### What it found

- **Half a transaction, seen by one that was doomed.** A transfer had locked a row on a shard that then failed over. Another wrote that row and a second one. The first transfer's next statement moved its snapshot, since a locked row counts as unchanged, and returned the second row. Only its COMMIT got 40001. It came once in 179,000 transactions, and once in 41,000 across a planned switch. Excusing transactions that end in 40001 was tempting, but a client may act on rows before it commits. The gateway now confirms its locks first.
- **An error that told of a commit which was then lost.** Found by reading: a Request with no statements skipped the outbox, and a COMMIT with a deferred unique constraint is one. Of 18 ways to learn of a commit that were then tried under frozen receivers, only that one failed.
- **Migrations that starve.** A pipeline that reads or writes before its DDL was retried for all 10 s, and held other DDL up meanwhile. It is allowed to end in 40001. But so few migrations then committed that the `schema` check missed its planted bug, so such migrations are now sent in steps.
- **`LOCK TABLE` in doubt stops its participant's whole shard**, as DDL does. `in-doubt-rewind` first waited for a commit as the sign of a new primary, and failed on this. That sign was wrong for a load with DDL, so it asks for the status.

### Planted bugs that taught something

- A pipeline that looks for commits only at its start was not found in 36,000 commits. The window between a participant's acknowledged commit and its landing is a millisecond, and a second commit must fit into it. Five sessions now play that scene, with a READ COMMITTED statement holding the first commit back for 200 ms. It was then found in 15 s.
- Sequences took four tries. We took out the wait that follows a draw with no xid, then the outbox for such answers, and blamed the load each time. `EXPLAIN` showed that the planner gives a draw an xid, so it is an ordinary commit, and the code that we broke is a second line of defence.
- A bug that reveals undurable DDL leaves a gateway with a schema that no shard has, and the final lists cannot be read. Those bugs spare DDL, or end with a restart.
- Without a stored result or a receipt, the new gateway hangs where the old one gave an error, so `connection` catches those two.

### Tests that had become weaker

When PostgreSQL stopped waiting for standbys, three tests still passed and no longer tested their subject. A read that must wait for a commit with a timestamp found that commit visible already; its backend is now frozen instead, and the test fails without the wait. A fenced standby could not have moved in any case, since nobody asked for its WAL. And the test of TLS looked at a connection of its own, not at the receiver's.

### Runs

All on eight cores of a machine with a load of 50 to 120, which gave each run 140 to 600 transactions a second.

| seed | build | PostgreSQL | faults | transactions | result |
| --- | --- | --- | --- | --- | --- |
| 701 | 845b4ef | 15 | 59 | 179,103 | `snapshot`: the doomed reader |
| 2 | before ea873e7 | 17 | 22 | 40,808 | the same |
| 702 | before ea873e7 | 15 | 61 | 111,269 | held |
| 703 | ea873e7 | 18 | 44 | 50,118 | held |
| 704 | d5139c5 | 15 | 77 | 118,032 | held, with a long cut |
| 705 | a5d826c | 17 | 35 | 59,128 | `recovery`: `LOCK TABLE` in doubt |
| 706 | b15da85 | 18 | 44 | 44,394 | held |
| 707 | fd65ac7 | 17 | 85 | 108,511 | held |
| 708 | fd65ac7 | 15 | 93 | 111,200 | held |
| 709 | a4eb7ff | 16 | 22 | 32,971 | held |

The most on one build is 178 faults and 219,711 transactions, far from the aim of 1,000 and five million. The doomed reader came about once in 100,000 transactions, and has not come in the 524,000 since its fix.

### Before release 0.4.0

These had 1 or 2 shards at first, 4 to 8 clients, and the page guard on, on a machine of 32 cores with a load of 100 to 360. Two more were ended by hand, unchecked: `--duration 3h` had sized their tables for three hours, which made each copy and vacuum crawl.

| seed | build | PostgreSQL | faults | result |
| --- | --- | --- | --- | --- |
| 3179775449 | ab35effb | 15 | 100 | held |
| 2576299837 | ec27cb9b | 18 | 100 | held |
| 1985550827 | ec27cb9b | 15 | 100 | `connection`: DDL waited for a [split's deletion](split.md) |
| 1678280061 | 2759e255 | 15 | 100 | held, with three restores |
| 1540496389 | cfa0b1bd | 15 | 11 | `recovery`: [a load in doubt](bugs/doubt-holds-up-other-tables.md) |
| 258851689 | cfa0b1bd | 18 | 100 | `connection`: that deletion again |
| 2400194059 | ef84c62c | 15 | 100 | held |
| 258851689 | after both fixes | 18 | 100 | held |
| five seeds | 9863beb2 | 15 and 18 | 410 | `connection` in all: [DDL under overload](bugs/ddl-crawls-under-overload.md) |
| 1252158754, 2960192769 | 809b2c62 | 15 | 119 | held |
| 1625080581 | 809b2c62 | 18 | 70 | `errors`: [one 55P03](bugs/draw-times-out.md) |

An earlier run had ended unchecked with "shard 0 is not being split". We had blamed the load. But a first split refuses one of the checker's triggers, so every such run on one shard ended so. The checker now forces it. A fault that cannot be made now fails `recovery`, and the record is still checked. So does a gateway that stays stuck, which is then restarted: one planted bug had lost DDL, and with it the final lists.

### Long runs on separate machines

One `sluice verify` with 48 clients and all faults on each machine of 8 cores.

| build | runs | faults | transactions | result |
| --- | --- | --- | --- | --- |
| 90aa5b4 | 12 of 10 min | 1,320 | 3.64 million | held |
| 2882342 | 24 of 9 min | 2,167 | 6.19 million | 19 held; see below |
| fe46723, after those fixes | 24 of 5 min, on the same seeds | 1,310 | 3.31 million | held |

No run found a wrong answer or a lost write.

- One `errors`: an insert of a serial failed with XX000, "another command is already in progress". Recent releases of dblink can be cancelled, which left a question unanswered on the backend's connection to its node. The connection is now dropped on a cancel, and `TestACancelledDrawLeavesItsBackendAbleToDraw` fails without that.
- Four `recovery`: a member still lacked a removed file after a minute. In the three that could be examined, the file was in no catalog: a crash had left it behind from an unfinished transaction, so nothing missed it. The fault now expects a file back unless the member's catalog surely lacks it. The fourth's other members had no such file left to look at.

Separately, the main job ran on three machines through eight losses of power with unsynced writes dropped, six of them in two losses of all three at once. Before one of those a member had been cut off for 5 s. Every acknowledged order was present.

## Running out

Faults that take a resource away found four defects in their first minutes, where programs written for single cases had all passed.

| Fault | What broke | Remedy |
| --- | --- | --- |
| `full-spill` | The disk filled between two looks at it, and an export under way got 58030. | The spill file takes 32 MiB ahead of need. |
| `empty-shm` | PostgreSQL's statistics had grown into `/dev/shm`, so no backend could start again, while the member passed for healthy. | Its dynamic memory comes from the main segment, and then from the data directory. |
| `full-shm` | A snapshot file that went between its write and its import gave the client 22023. | That is a restart. |
| `no-files-oracle` | Nothing, until a later fault needed a meta node to rejoin. After one failed `accept`, etcd's TLS listener returns that error for ever. | The node knocks at its own port every second, and exits after three knocks in a row that nobody takes. |

The last looked at first like an effect of `full-disk`, which had come before it in both runs. A meta node may now exit under `no-files-oracle` without failing the run, as under `full-disk`, since etcd itself ends the process when it cannot list its log.

After those fixes, two runs of 150 faults that damage files or exhaust resources held every promise, through 320,454 transactions on two shards of three.

## Splits that hung on other machines

The first long run with splits among all faults failed on each of 24 machines: 22 splits never ended, and twice the checker's clients crashed. The same seeds passed on ours. I guessed that a steady run of DDL kept the schema's lock from the split, and gave the split its place in that queue. That is right in itself, but it was not the cause. Those machines set `arp_ignore`, which the checker's namespaces inherit, so its router never answered a node that it had not yet called. The crashes came from scripts that assumed several cells on every shard, which half a shard may lack. The next run met one more of those.

## Zeroed pages, hung disks and swapped addresses

These faults came late, each also with a kill or a partition in its midst. A file system in memory cannot be frozen, so a run with hung disks puts the small disks on ext4 images. A process of its own thaws the disk, since a run that is killed, or that waits for a frozen node to die, could not. Zeros go only into pages that the member's scrub has seen: the others are an [open bug](bugs/damaged-file.md).

Every run is listed. All had 2 shards and 6 clients, on a machine that was overloaded with other work.

| Seed | PostgreSQL | Faults | Result |
| --- | --- | --- | --- |
| 1 | 15 | 16 of the new kinds | A [zeroed page in the database `postgres`](bugs/zeroed-page-in-postgres-database.md) was never mended. |
| 2 | 15 | 100 of those, of other damage, and of lost tails | held |
| 3 | 18 | 120 of the same, with kills and overlaps | held |
| 4 | 15 | 100 kills, pauses, cuts, rewinds and splits, and no damage | held, and no member was called damaged |
| 705 | 15 | 60 of damage and `in-doubt-rewind` | held |
| 6 | 15 | 72 of all kinds | held |

Two checks that had been loosened are strict again. `in-doubt-rewind` waits for a commit, and not just a primary, since DDL in doubt now holds up only its tables. And a file that is removed or zeroed must always be mended: it is chosen from the member's catalog, so it cannot be an orphan.

The planted bug of an unflushed commit is back, and is caught when the standbys lag. Two new ones take out the check of a link's name and the judging of zeros. "Answers do not wait in the outbox" needed other faults: a primary that is cut off from its standbys now answers nothing at all.

Overload was tried too, with 12 shards of 3 on four cores and three loopback addresses, at a load average of up to 240. 1,500 writers, 800 sessions of 8-shard transfers and 24 of `COPY`, for 40 s each, caused no election. That does not explain the primaries that [moved on many machines](many-machines.md), where a standby could be idle beside a busy primary.

## The same faults in the election's simulation

The simulation got a bad record under a running PostgreSQL, zeroed pages, a meta node whose disk hangs, and swapped addresses. For the last, a second shard of real members runs in step with the first. 200,000 schedules with 6.5 million faults of all kinds are clean.

The rules against these faults lie outside the election's code, so the simulation models them. It shows that they are enough beside the real election, and `sluice verify` that the nodes keep them.

| Rule taken out | First seed that fails | By |
| --- | --- | --- |
| WAL is verified before it is sent | 1,268 | a lost write |
| A node that starts judges its pages | 1 | an answer from a zeroed page |
| A copy counts only after a reading of its source | 933 | the same |
| A term counts only for the member whose write took it | 117 | one timeline made twice |
| A link names its far end | 154 | the same |
| A call leaves a hung meta node | a test of its own | no failover in 4 s |

- "A member starts from a hung meta node's outdated term" was not found in 100,000 schedules, and was dropped. It is a narrow case of forgetting the term, which takes 7,000.
- Seed 44964 first failed to recover. One member had never had a copy, and another's bad record was found only after the faults had ended. A shard then [waits for its operator](../docs/failover.md#limits), whom the simulation already played for damage that was known. It now does so for hidden damage too.
- Answers between the zeroing of a page and the scrub's next reading are excused: that is an [open bug](bugs/damaged-file.md).

## Runs after the fixes of damage

Every run is listed. All had 2 shards, 8 clients and about two cores, on a machine with a load of 100 to 300. "Damage" stands for damaged WAL, zeroed pages, hung disks and swapped addresses, alone and with a kill or a partition.

| Seed | Commit | PostgreSQL | Faults | Transactions | Result |
| --- | --- | --- | --- | --- | --- |
| 3000 | 50c6346 | 15 | 66 of damage | 82,918 | held |
| 3001 | 50c6346 | 16 | 66 of damage | 67,512 | held |
| 3002 | c9f047c | 17 | 80 of all kinds | 74,673 | held |
| 3003 | 111ea8d | 18 | 66 of damage | 69,033 | `needless-restart`, once |
| 3004 | 4c42e11 | 15 | 66 of damage | 57,656 | held |
| 3005 | b384840 | 16 | 80 of all kinds | 64,116 | held |
| 3006 | 911e4eb | 17 | 66 of damage | 66,808 | held |
| 3007 | c2d6589 | 18 | 50, mostly of damage, meta nodes' too | 34,305 | held |
| 3100 | abdd8d2 | 15 | 50 of all kinds, and 3 restores | 56,569 | held |

In 3003 the check was wrong. A pipeline had been sent a whole result of 2 MB before its `COMMIT` got 40001, and the check took only a large result that was cut short for having left the gateway. The client now notes that a result was larger than the buffer, and nothing else is newly excused.

## Every planted bug once more

All 47 that apply to PostgreSQL 15 were run on that machine, for at most 330 s each, and 42 were caught. Of the other five, three are caught now:

- A lookup "without a fence" had stopped being a bug, since the first round's answer is no longer used. It was planted anew.
- A commit that is not flushed shows only outside epochs, and a busy machine is always in them. That build now has none.
- Counting under a lock never met a default that reads without a snapshot, and a trigger only in the third run. Views, defaults and triggers now read a reference row right after its commit. Each is caught in 15 s, though by only one to four cycles.

The other two took more. "A silent retry leaves out a NOTIFY" was not caught in 46,000 commits: it needs a `NOTIFY` in a batch of its own, and a conflict in the next before any result. A scene now forces that, and a run of 15 s shows about ten. With "a commit is answered before it is durable" the run failed without a report, since lost DDL kept the final lists from being read. The planted bug now spares DDL, and a run loses 29 to 99 writes.

A read that draws or notifies was hardly ever caught being taken for a lock. Having it write the same row afterwards did not help, since PostgreSQL refuses that write itself. It takes another's commit of two rows, of which the reader then writes the second.

The [`COPY` that hung](bugs/copy-with-reading-trigger-hangs.md) was first planted wrongly. That build also kept its tick's deadline, whose passing woke the session after 20 s. With only the wake-up taken out, every run of 3 s has some that hang. A lower limit on waits for runs without faults was tried on the way, and dropped: under overload sound builds wait that long too.

A `COPY` with no snapshot gave no wrong count in 15,000 commits, and is not among the planted bugs. A scene that held back the reference row's commit did not make the bugs of views, defaults and triggers show more often, and was dropped.

## Checks that had given way

A model that had not written them read these again.

| Change | Now |
| --- | --- |
| Migrations were sent in steps, and `in-doubt-rewind` waited only for a primary. | They are pipelined again, and it waits for a commit. The limit of one second on that look went with it. |
| A meta node could exit under `no-files-oracle`. | That fails the run. |
| The planted bug of an unflushed commit was replaced. | Both are there, and caught. |
| Scripts pass over a shard with too few cells. | That stays. It replaced a crash of the clients, and changes only which cells they pick in such a generation. Sums, scans and the final lists cover all. |
| A witness rolls its `CREATE TABLE` back. | That stays. It would still get 42P07 from the lost commit's table. |

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Checking it yourself

```sh
sluice verify --duration 10m                    # every kind of fault but long-cut
sluice verify --faults all,long-cut --duration 1h
sluice verify --faults kill-primary --count 20  # failover times
sluice verify --upgrade-to ./sluice-new         # half way and back, then all the way
sluice verify --restores 50                     # and then restores from its archive
sluice verify --dsn ... --dsn ...               # a running cluster, with your own faults
```

`sluice verify` starts a cluster of its own and injects one seeded fault after another. Meanwhile its clients run, interactive and pipelined, at both isolation levels:

- transfers over 2 to 8 shards, some with savepoints, some rolled back, some run again after 40001, and some two to a pipeline;
- autocommit writes that return up to 200 KiB, and pipelines of autocommit reads around a write;
- batches of inserts and reads, and `NOWAIT` on rows that a transaction has just let go;
- bulk loads of up to 32 MB, each followed by a count and a `TRUNCATE`;
- statements that write one shard or several, writes to a reference table, multi-row `INSERT`, and small and large `COPY`;
- migrations that rename a column and fill it, and others that copy and empty a table beside its writers;
- "lock, count, insert" under row, reference row, table and advisory locks, also inside a function or a handler's block, and after an earlier read, or with the count in a trigger or a default of an `INSERT`, upsert or `COPY`;
- additions to a few additive balances, paid with the commit or before a read or a savepoint, beside others that lock and rewrite them, and "add, count, insert";
- large sorted reads under such a lock, and reads that also call `nextval` or `pg_notify`;
- writes whose view, default or trigger reads a reference row that has just changed, and a lone `COPY` whose trigger reads;
- writes between two reads of the same row, so that a snapshot has reason to move;
- reads pipelined behind a wait, and writes that read other rows, also while a commit is held back for 200 ms;
- transfers that a function posts across shards, with an exception handler, a trigger that copies them and a deferred one that checks them;
- inserts whose key a trigger changes, inserts of a `serial`, and `nextval` by itself and inside a function;
- transfers that notify, and writes that are retried silently after their `NOTIFY`, with a listener on each gateway;
- serializable transactions that count rows and add one, with no lock;
- with `--feed`, a consumer of the change feed, which must have every snapshot as a beginning;
- queries such as drivers send unasked, after the next id has been noted;
- sums, scans, visits to one shard after another, consecutive autocommit reads, and reads on another gateway right after a commit;
- slow exports in four forms, and lookups of transactions that are still running.

A fifth of the time, all of them fight over about a dozen rows.

Each write appends its transaction's number to a list in the row. The final lists show what took effect, how often and in what order. The checker compares every reply with them, and looks for one order of all snapshots and commits that explains each read.

Each restore must hold a beginning of every list, no transaction in part, all that was acknowledged or read before its point, and nothing sent after it.

A broken promise is printed with the transactions and the fault involved, and the command fails. The logs and the whole record are then kept. The seed repeats the choice of faults, but not the timing.

| faults | what happens |
| --- | --- |
| `kill-primary`, `kill-standby`, `kill-gateway`, `kill-oracle`, `kill-gateway-and-primary` | kill -9, and a restart up to 4 s later |
| `kill-postgres`, `kill-backend` | kill -9 of a primary's postmaster, or of any one of its processes |
| `kill-guard`, `pause-guard` | a member's node, and so its page guard, is killed or paused while its backends read on; after half the pauses it wakes to a dead PostgreSQL |
| `kill-twice` | a primary, then its successor |
| `kill-shard`, `kill-all` | all members of a shard, or every node, at once |
| `lose-primary`, `lose-links` | a primary is killed during a bulk load, or its packets to the gateways are dropped, until its shard commits again; 30 s fails the run |
| `lose-power` | one member of shard 0 or all three are killed, and their disks drop what was not synced |
| `stop-primary`, `stop-oracle` | SIGTERM, on which the node hands over |
| `pause-primary`, `-primary-node`, `-postgres`, `-standby`, `-gateway`, `-oracle` | SIGSTOP for up to 7 s |
| `isolate-primary`, `-gateway`, `-oracle`, `split`, `primary-without-standbys`, `-meta`, `-gateways` | packets dropped both ways for up to 7 s |
| `mute-primary`, `deafen-primary`, `gateway-without-primaries` | packets dropped one way |
| `empty-disk`, `old-disk`, `empty-meta-disk`, `old-meta-disk` | a node restarts with nothing, or with an earlier copy while its leader may die too |
| `full-disk` | a member of shard 0 or a meta node has no free space for up to 6 s |
| `full-disks` | all members of shard 0 have 200 MiB free, and one statement would write more; it must give 53100, and the shard go on |
| `full-spill` | a gateway has no free space, whose buffer is small so that it spills |
| `full-shm`, `empty-shm` | a primary's `/dev/shm` is full, or loses its files |
| `no-files-gateway`, `-primary`, `-standby`, `-oracle` | a node can open no file or connection for up to 6 s |
| `damage-table` | a member restarts with a table's or index's file cut short, half the time with its whole shard |
| `damage-page` | the same with zeros in a page that its scrub has seen |
| `damage-member`, `damage-meta` | a node restarts with a file or folder missing or zeroed, or with a flipped bit in the oracle's record |
| `damage-small-file` | a member restarts without its timelines' histories, or with zeros in a relation map or its bounds |
| `damage-primary`, `damage-standby` | a table's or index's file is removed under a running member |
| `damage-primary-wal`, `damage-standby-wal` | a running member's current WAL segment gets a flipped bit, is cut or is removed; perhaps the standbys reconnect or its PostgreSQL crashes, and then the shard is killed |
| `hang-meta-disk`, `hang-member-disk`, `hang-successor-disk` | writes to the disk of a meta node or a member of shard 0 wait for up to 8 s, also during a switch to it |
| `swap-addresses` | one shard restarts at the addresses of another, which stays down or takes the first one's |
| `freeze-receiver`, `freeze-receivers` | one standby or both get no WAL for up to 5 s, while leases go on |
| `lag-one-and-kill`, `lag-both-and-kill` | the same, and then the primary dies with what they lack |
| `lag-and-lose-disk` | one standby is behind, the primary comes back empty, and the other standby is paused |
| `restart-beside-down` | one member stays down while the other two restart, each and then both; the shard must commit after each |
| `lag-and-old-standby`, `-old-primary`, `-reboot`, `-old-floor` | one standby is behind, another member dies, and the third restarts twice on an old disk, with its floor, without it, or with an old one |
| `in-doubt-rewind`, `in-doubt-copy` | while a home is paused, a participant's member is rewound or copied, and then leads |
| `vacuum` | no fault, but `VACUUM` and `TRUNCATE` shorten and replace the files of a table with every kind of index |
| `move-table` | no fault, but one of the clients' tables gets another placement, and then its own again |
| `slow-disk`, `slow-disk-and-kill` | a member's disk takes writes only every 50 to 400 ms; then, if that was a standby, its primary dies |
| `heavy-write`, `full-link`, `full-link-write` | one transaction writes 100 MB; a primary can send only 10 to 40 Mbit/s; that write meets a link of 150 to 600 Mbit/s |
| `heavy-memory`, `heavy-sort` | one statement's backend is killed wherever it runs, and must give 57P02 the second time; a sort is larger than the disk, and must give 53400 |
| `zone-kill`, `zone-pause`, `zone-cut` | a third of the nodes at once: one of each group, and every third gateway |
| `clock-primary`, `-gateway`, `-oracle`, `-all` | the wall clock of one node and its PostgreSQL, or of each, steps back and forth 200 times, by a millisecond to three days, and then stays ahead |
| `clock-and-kill` | all clocks disagree while a primary and the oracle die and start again |
| `long-cut` | a zone's members and meta node are cut off for 30 to 130 s; once they are back, another zone's die |
| `shard-split`, `shard-split-fault`, `shard-split-interrupt` | a shard is split: undisturbed, with a kill, pause or partition at some step, or with the command ended and the split perhaps abandoned. After `--splits` of them (2), one is only begun and abandoned |
| `overlap-kill`, `-pause`, `-partition` | during such a fault, a second kill, pause, partition or empty disk, which may strike a new leader |
| `overlap-damage`, `-hang`, `-swap` | a kill or partition just after damage to WAL or a page, while a disk hangs, or while addresses are swapped |
| `overlap-vacuum` | a loss of power, a crash, a rewind or a new copy during that vacuum |
| `overlap-move` | a kill, pause, partition or empty disk while a table moves |
| `overlap-rejoin` | a kill, pause or partition while killed or emptied nodes rejoin |

For each kind the report gives two times. The outage is the longest that the shard of a struck primary committed nothing. The wait is the longest that any short statement took on a gateway that was spared.

Partitions and full disks need root and iproute2, and hung disks and losses of power also loop devices, `mkfs.ext4` and `fsfreeze`. Each node then runs in a network namespace made for the run, and the disks that may fill are in memory. Clocks are stepped by a library that the nodes preload, which needs `cc` to build. The machine's own network, disks and clock are not changed.

#### What it does not check

- **Torn pages, and a meta node's loss of power.**
- **Restores beside clock jumps.** It chooses their moments by the time of day, so `--restores` leaves the `clock-` faults out.
- **More than two faults at once.** The cluster is healthy before each fault or pair begins.
- **A log that ends in the middle of a record at a segment's end.** Its other writers make that too rare. `internal/shard/postgres` has a test for it.
- **The limits of the retry boundary**, to the byte. `test/session` and `test/transactions` check those.
- **SQL beyond its own statements.** `test/differential` and `test/sql` compare that with PostgreSQL.
- **Errors that tell of a lost commit**, such as a duplicate key. `test/failover` checks those.
- **Every pair of locks.** `test/lockrule` compares a generated table of them with PostgreSQL.
- **Session-level advisory locks**, which `test/session` and `test/schema` check.
- **Other DDL than those migrations and `TRUNCATE`**, such as distributing a table or building an index.
- With `--dsn` it cannot know of faults, so it accepts any lost connection or late lock.

The record is held in memory, at about 1 KB a transaction.

### The long run

24 machines each ran `sluice verify --clients 48 --duration 10m` on 505ae8f. The 23 runs that were judged had 6.7 million transactions, about 2,500 faults and 46 splits, and no lost write or wrong answer. Two of them failed `recovery`, because a meta node that had run out of descriptors exited. The other run ended in a fault of the checker's own clients.

Sixteen smaller runs on the last builds before 0.4.0 had the page guard on, 1,310 faults and 2.2 million transactions, on PostgreSQL 15 and 18 and one overloaded machine. None lost a write, gave a wrong answer or called a sound member damaged. Seven, with 619 faults, were clean. Three failed for causes that are fixed, five for DDL that waited over 40 s, and one for a stray 55P03 ([each run](checker.md#before-release-040)).

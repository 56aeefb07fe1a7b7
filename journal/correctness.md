# The round of bug fixes after caab299

Release caab299 passed all of its own checks. Models that had not written it then showed 143 bugs on the real system, each with a script. This entry sums up what was done about them, and about those that later testers found. Each bug has its own file in [bugs](bugs). The README lists [those that are open](../docs/known-issues.md).

## Why the checks had passed

They sent simple statements to sound disks. Nearly every find needs a trigger, a default, a function, a view, a migration, damaged WAL or an operator's step. And the simulation wrote its own claims of what a statement reads, so it could not see that the planner's were wrong.

## Kinds, and what closed each

Most bugs were cases of a few kinds. In each, something had been trusted that could have been checked.

| What was trusted | What holds now | Start at |
| --- | --- | --- |
| Some twenty places could each exempt a statement from snapshots or locks. | One place derives every exemption, from all that the statement reaches. | [default-that-reads-a-table-has-no-snapshot](bugs/default-that-reads-a-table-has-no-snapshot.md) |
| A cache of reads relied on those claims. | It is gone. | [read-cache-loses-update](bugs/read-cache-loses-update.md) |
| Equal counts meant equal copies of a reference table. | The copies' rows are compared. | [do-nothing-splits-reference-copies](bugs/do-nothing-splits-reference-copies.md) |
| Each of several wait loops knew what could wake it. | There is one, and it always drains. | [large-read-after-lock-hangs](bugs/large-read-after-lock-hangs.md) |
| WAL on a primary's disk was sound. | No byte leaves before its record is verified. | [missing-wal-segment](bugs/missing-wal-segment.md) |
| A page with a valid checksum was current. | A scrub remembers what was written. | [damaged-file](bugs/damaged-file.md) |
| An address led to the node that once had it. | Each link names its far end. | [address-of-another-shard](bugs/address-of-another-shard.md) |
| The difference of two schemas told what a migration had done. | Event triggers note each command. | [commands](commands.md) |
| A concurrent index could be cleaned up by its name. | It is built under a name of its own, and commits once. | [concurrent-index-twice](bugs/concurrent-index-twice.md) |
| Sluice's own statements ran no user's code. | One wrapper runs them as the table's owner. | [deletion-runs-code-as-superuser](bugs/deletion-runs-code-as-superuser.md) |
| A printed definition meant the same when it was read again. | Its names are pinned, or it is refused. | [with-query-replaces-views-catalog](bugs/with-query-replaces-views-catalog.md) |
| One pass deleted a split's strays. | It goes on until a snapshot finds none. | [claim-hits-strays](bugs/claim-hits-strays.md) |
| A shard's word that it had archived was enough for a point. | The point is checked against the archive that a restore would read. | [archive-moved-points-unrestorable](bugs/archive-moved-points-unrestorable.md) |
| A statement that waits for a lock either fails or changes nothing that matters. | Claims say which waits PostgreSQL lets pass, and a write's own reads follow its table's lock. | [row-lock-waits-without-lock-rule](bugs/row-lock-waits-without-lock-rule.md) |
| A claim meant the same under the next catalog. | It uses only terms that DDL cannot change without waiting for its writer. | [index-rename-breaks-snapshots](bugs/index-rename-breaks-snapshots.md) |
| A call that matched no known function did nothing. | It is planned as PostgreSQL resolves it, or goes to shard 0. | [jdbc-call-runs-on-wrong-shard](bugs/jdbc-call-runs-on-wrong-shard.md) |
| A file's saved size, and a scrub, knew all that it must hold. | Each member learns that from its own WAL. | [written-pages](written-pages.md) |
| etcd's database was as sound as its log. | It is held to the writes that made it. | [meta-bit-flip-spreads](bugs/meta-bit-flip-spreads.md) |
| A standby's flush could be counted before its node knew of it. | The node confirms each position first. | [last-moment-of-wal](bugs/last-moment-of-wal.md) |
| A printed parse tree meant what the tree did. | Every printed statement is parsed again and compared, and a test forbids the unchecked printer. | [reprinted-statement-loses-parentheses](bugs/reprinted-statement-loses-parentheses.md) |
| A read that had ended held nothing that mattered. | Its commit is checked against whoever has locked its tables since. | [reader-is-no-lock-holder](bugs/reader-is-no-lock-holder.md) |
| A driver sent each request once. | A noted id covers a silent resend. | [reprepare-pays-twice](bugs/reprepare-pays-twice.md) |

## Fixes made bugs

Each group of fixes went to a new tester, who was to break it. Most could. The worst was a [deadlock among a split's deleters](bugs/split-sweepers-deadlock.md): the fix's tests had tables of one page. Others [ended exports](bugs/unrelated-ddl-ends-export.md) or [failed a plain wait](bugs/reference-trigger-fails-read-committed-wait.md) by being stricter than they had to be, and some had [closed the case and not the kind](bugs/uncompared-writes-split-reference-copies.md).

A later set of fixes went the same way: of 19 finds against them, 14 were their own doing. One [published a dead index](bugs/published-index-is-dead.md), and one [was undone](bugs/cursor-mixes-settings.md). Each widening of the lock rule first [restarted too much](bugs/analyze-restarts-unrelated-writes.md), which no test had asked about. That happened twice more after it was known, for [table locks](bugs/lock-fails-unrelated-writers.md) and [triggers](bugs/trigger-restarts-for-other-rows-holder.md). Both times the new test asked only what must now fail.

The last set did so once more. Three new testers showed 16 bugs in an hour, and four that were to break fixes showed 21 more, of which 12 were a fix's own doing. None of those 12 lost rows, and one gave a wrong answer. Two were [opposite needless restarts](bugs/any-ddl-ends-transaction-with-temp-table.md) of one design choice. The rule for [readers behind a table's lock](bugs/read-behind-lock-misses-holder.md) was by turns too weak and too strict four times, and still has gaps: each shard judges by what it alone knows of the locker. Losses of power that tear pages had never been tried, and showed [four ways](bugs/torn-hash-bucket.md) to call a sound member damaged, or to keep it from starting.

New testers also kept finding old bugs that need no fault at all, such as [half a commit after a savepoint](bugs/savepoint-commits-half.md) and [a timeout for a commit that happened](bugs/timeout-at-commit-commits.md). So the list of open bugs is a list of what has been seen, and no bound.

## What the fixes cost

The main job runs 11% slower than on caab299, and point reads 33%. [The earlier figures](earlier-figures.md#since-020) have those runs and their method. At ed0aea6 the same comparison gave 16% and 31%, and 17% for writes. Runs of one build differ by more than that, so the later [round trip after each flush](bugs/last-moment-of-wal.md) has no cost that shows on one machine. Between machines it adds their distance to each commit.

An earlier comparison of the same kind tells where that comes from. Commit c001cfb had the verifying reader of WAL, the scrub and the new claims, and no cache of reads. It did not yet [confirm a leader after each request](bugs/stopped-clock-reads-stale.md). These are statements a second, in all three runs of each build.

| Work | caab299 | c001cfb |
| --- | --- | --- |
| Point reads | 71,997; 78,959; 80,008 | 76,720; 76,452; 77,696 |
| Single-shard writes | 21,959; 22,791; 24,769 | 24,882; 23,210; 22,713 |
| The main job | 27,225; 27,222; 31,101 | 30,213; 26,929; 26,649 |

The medians are 3% lower, 2% higher and 1% lower, and runs of one build differ by over 10%. So those fixes have no cost that could be measured, and the confirmation is the likely cause of nearly all of it, although it was not timed alone. It guards only against a clock that stops with its machine. It stays, since the promises are to hold through any pause. The point reads pick among many keys, so they do not show what a loop on one key loses with the cache.

The later fixes, from 3e3e360 to 64d5f01, have no cost that could be measured. They include each member's reading of its own WAL, and the wider lock rule. The builds took turns by the same method, but these are only the means of each run's first three measured seconds.

| Work | 3e3e360 | 64d5f01 |
| --- | --- | --- |
| Point reads | 52,683; 55,225; 53,631 | 57,885; 56,243; 53,671 |
| Single-shard writes | 18,725; 21,444; 19,697 | 22,274; 20,976; 21,306 |
| The main job | 21,404; 25,045; 21,986 | 24,593; 24,374; 25,297 |

From 057cdd5 to b9b4dd3 the main job's rate did not change by more than its runs differ: 17,083, 17,877 and 19,491 statements a second before, and 18,238, 19,144 and 20,939 after. The builds took turns for 12 s each, with 128 sessions, 8 shards and 2 gateways on ten cores. That is another load than above.

A failover takes as long as it did: no median of [seven kinds](../docs/failover.md#how-long-it-takes) rose by more than 40 ms, on a machine with a load under 4. A lost gateway's locks were free as soon, too. An idle shard node takes about 3 ms more of a processor each second: 8.7 against 5.7 on a primary, and 7.4 against 4.4 on a standby, in turns on a machine with a load of 95.

Other costs lie off that path, and each bug's file states it. The largest are two-phase commits for holders of session-level advisory locks, a second reading of the data for each copy and base backup, and that a primary with one bad WAL record stops serving although its data may be sound.

## A difference that was PostgreSQL's

On 6027082 the generator ran 120,218 statements with the new seeds 37701 to 37704, and found one difference, in a `MERGE`. Sluice was right. On a table with range partitions and a default one, PostgreSQL 15.18 skips the default for `id IN (8, 0) AND id IS NOT NULL`, and 15.20 and 18.6 do not. Shards on 15.18 have that fault too.

## Tried and dropped

- **Ending a member's trust at any restart of its PostgreSQL** is airtight, and stops a shard that has two sound members ([short-wal-stays-trusted](bugs/short-wal-stays-trusted.md)).
- **Rehearsing a split's deletion** proves nothing about a function that changes afterwards. The deletion runs no user's code instead ([deletion-never-ends](bugs/deletion-never-ends.md)).
- **Checking each read for zeroed pages** has no hook in unmodified PostgreSQL ([damaged-file](bugs/damaged-file.md)).
- **Telling a local setting from a session's** is possible in PostgreSQL only by ending the transaction, or by [marking its value](bugs/guarded-function-loses-tenant.md) ([function-sets-tenant-and-loses-it](bugs/function-sets-tenant-and-loses-it.md)).

## The cost of the lock rule, the covered rounds and the page guard

[A later entry](main-job-figures.md#the-figures-before) has the total against 0.3.0: 8% of the closed loop at the median, and a multi-shard p99 of 52 ms for 46. The guard's own share is in [its entry](page-guard.md#cost).

An earlier build (81f4ed6) had the rule, the rounds and the guard's filter, but no bounds to check. It made 25,318, 20,438 and 22,380 statements a second, against 20,731, 25,924 and 23,052. At 9,000 a second for 35 s, 0.3.0 had a multi-shard p99 of 74, 62 and 64 ms. That build had 75 and 65, and **its other run collapsed**: 5,375 a second, a median of 512 ms, and shards that took 1,439 µs a statement for the usual 590. Its answers were right. No logs were kept, and six later runs with the guard did not repeat it, so the cause is unknown. Benchmarks should print the terms and the nodes' warnings.

## What the fixes since 0.4.0 cost

The main job at 12,000 statements a second, in an open loop. The builds took turns on an otherwise idle machine, by [the manual's method](main-job-figures.md#the-manuals-figures-for-6faccf41), but with 10 s of warm-up and 40 s measured. These are all the runs.

| | ab35effb | 172a1c15 |
| --- | --- | --- |
| multi-shard p99, ms | 50; 43; 38 | 38; 41; 48 |
| single-shard p99, ms | 24; 20; 18 | 19; 19; 22 |
| multi-shard p99.9, ms | 80; 125; 60 | 60; 75; 117 |
| server CPU, µs a statement | 602; 579; 579 | 575; 578; 599 |

No cost shows. That job has no stored code, advisory lock or key across shards, where most of the fixes add work.

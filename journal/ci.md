# CI

CI now has 32 cores and two tiers, and [every run](#every-run) is listed at the end. The first sections are from when it had to finish in 15 minutes on two cores, from a cold cache. Each figure here is one run, pinned to two cores of a busy 32-core machine whose disk was shared. Debian's packages were already installed.

| Run | Time |
| --- | --- |
| `go test ./...` alone, two packages at a time | 15 min 36 s |
| with the changes below, building the linter, and linting; one test and the linter failed | 12 min 5 s |
| the same with more tests and a ready-made linter, on a core that also served interrupts; passed | 13 min 1 s |
| on another day, with more tests, clusters in memory and fewer servers; passed | 9 min 8 s |
| commit 22925f0 with a warm cache, twice; both passed | 6 min 56 s and 7 min 25 s |

- PostgreSQL's parser takes 63 s of CPU to compile at `-O2 -g`, and 23 s at `-O0`. CI uses the second, and no debug information for Go.
- Two packages at a time left a fifth of the processors idle, since fault tests wait for leases. CI runs four, and the linters at the lowest priority beside them.
- A cluster of three lone shards costs about 5 s of CPU to start, mostly in `initdb`. One test started new clusters of eight shards until it had enough reads, which took 145 s. Share a cluster, and run it for longer.
- On ext4 that cluster took 4.3 s to start on two cores, and 2.8 s in `/dev/shm`. Much of the difference was the kernel passing over recently deleted inodes. No test can tell whether a write reached a disk, so CI keeps its clusters in memory where there is room.
- Eight packages at a time were no quicker than four (7 min 2 s in memory, against 7 min 29 s on disk, both with a warm cache). The processors are then 97% busy: a third PostgreSQL, a third Sluice, a sixth Go's tools.

## What starving the tests found

One failure was a real bug: clients waiting for a tick never heard of an oracle that had moved to a new address. The rest were races in tests:

- A fixed sleep stood in for a crashed process being gone.
- A short retention expired the ids of unrelated, slow transactions.
- A limit of 20 s on every wait was less than a starved JVM needs to start.
- After a write that takes over 15 ms, pgconn leaves a goroutine reading. A test that took over the socket lost its first reply, which looked just like a hung gateway. The socket's counters showed that the reply had been read.

## A stopped node that committed

CI once saw a commit succeed on a shard whose node had just been sent SIGSTOP. `kill` only wakes one thread, which then stops the rest, and until it gets a processor they carry on. A small program with eight threads wrote up to 2,151 more bytes, one at a time, after `kill` had returned. So the node was not at fault. Tests and `sluice verify` now signal through `local.Signal`, which waits until every thread is stopped.

Reading all tests for the like found these. None had been seen to fail.

- Two tests froze standbys to hold a commit back, but a node restarts a frozen PostgreSQL after 500 ms. They now freeze the primary's WAL senders, and ask PostgreSQL when the commit waits.
- Some runs of fixed length had to have seen something, such as a planted bug. `testcluster.Lengthen` doubles their length until they have. It never repeats a run that found a wrong answer.
- A probe for a free port can be inherited by a child that another goroutine starts, and the port then looks taken until that child runs. This may be why a cluster once failed to start under load, but that failure's message was not kept.

All end-to-end tests then ran on two cores, six packages at a time beside two busy loops, which made them about three times slower. One failed, in one of three such runs: it sent 24 large queries at once to 12 backends, and one was refused as overload. It now starts them one by one.

Tests still rest on the product's own limits, chiefly the 10 s of `sluice.retry_timeout`. Raising it for all tests would hide a stall, so it stays.

## The long tests

With 32 cores, CI began to run the long tests beside the tests of races and versions. These times are from a machine with a load of 100 to 300.

| Part | Runs | Time | In CI |
| --- | --- | --- | --- |
| `test/cli`, `test/load` | 2 passed | 2 to 4 min | yes |
| `test/simulation` | 2 passed | 7 and 16 min | yes |
| `test/verify`: 100,000 reads, overload | 2 passed | 7 and 14 min | yes |
| `test/failover -all -mount` | 11 passed, 4 failed | 9 to 24 min | yes |
| 50 announced points | 1 failed, and 1 passed after the fix | 16 min | no |
| The bugs planted for `sluice verify` | see [the checker](checker.md#every-planted-bug-once-more) | over an hour | only the first |

The points found [one bug](bugs/third-loss-is-not-mended.md), and the first failure in `test/failover` [another](bugs/cut-beside-checkpoint-excused.md). In the second, two tests could not find their marked record: 100 MB of WAL within a second had pushed its segment out. The likely writer is their own scan for the row, which logs hints on a new primary. They now ask by key. That cause was not proved.

Of eight later runs of `test/failover`, two failed. One, on a slow disk, had two causes. Both standbys took 7 s to restart, so a primary that had stepped down rightly won again, and the test waited for another. It now allows that after a gap of 5 s. And a test of an open bug did not show it; that bug is fixed. The other run found [a real gap](bugs/cut-beside-checkpoint-excused.md). Four runs after those fixes passed, in 12 minutes each.

## Side by side

CI had grown to 29 minutes on 32 mostly idle cores. About 620 cluster tests ran one after another in five packages, and the long tests only after those. The aim is 12 minutes.

| Way | Finding |
| --- | --- |
| `t.Parallel` with a pool of clusters | Not tried. Every test names its package's cluster as a global, and some set the environment. |
| Each package starts several copies of itself | Not tried. No limit would cover all packages, and a starved cluster fails over. |
| One program cuts all packages into batches, each with a process and a cluster | Chosen, as `test/run`. No test had to change. |

| Run | Time |
| --- | --- |
| The standard and long tests of 0.3.0, in no order, beside other work | 9.5 min |
| All suites, with the new tests of locks, damage and age, beside eight other jobs | 20 min |
| The same, nearly alone | 16 min, of which the last 2.5 were one batch of new tests that had no recorded times |

The last run took 22,000 s of processor time, or 11.5 minutes of all cores. So order can gain little more, and **12 minutes needs cheaper tests**. The longest are the 100,000 reads, the generated migrations and the simulation's planted bugs. The first minutes have a load of over 200, since a batch counts as one job however many processors it uses. `TestNothingThatPostgresWritesContradictsTheWAL` passed its limit of two minutes there once, beside other work, so its recorded time is set low to start it later. Weights would be the better cure.

The gateway's sessions have almost no unit tests, so `-race` on those would show nothing. A test that is built with it now builds its nodes so too. A planted race failed the run, and the next run found a real one: the scrub used a directory's descriptor while the node closed it.

Batches also showed a test that passed only while no other had left a distributed table.

`TestNoReadSeesPartOfATransfer` repeats runs of 45 s, each on a new cluster of eight shards, until it has 100,000 reads. Four free cores make 10,000 a run. As the longest test it began first, shared the machine with 31 batches throughout, and twice reached the limit of 30 minutes once all of CI took that long. It now begins last. Its reads, runs and limit are the same.

## Two tiers, in lanes

CI took 23 to 35 minutes at a load of over 200, and four of five runs failed, each for one or two tests. The aim is a gate of ten minutes that fails only for a cause.

**The batches were starved by their own clusters.** With `sched_autogroup_enabled`, Linux shares processors among process sessions. Each node and each backend starts its own, while all 32 batches, with their clients and compilers, stayed in CI's. Each batch now has its own. With that alone, one run took 18 minutes and 31,000 CPU-seconds, and two tests failed. Ten minutes of 32 cores are 19,200, so no schedule fits all tests into them. Hence two tiers.

| Way to share the machine | Finding |
| --- | --- |
| A fixed number of batches | The old way. A simulation with 32 threads counted as one. |
| Two pools, one half empty for timed tests | Not built. The sizes would suit one machine and one mix of tests, and a greedy test would still reach a whole pool. |
| `GOMAXPROCS` set to a batch's weight | Not built. Nodes would inherit it, and a weight that was measured under it could never rise. |
| Lanes of four processors, by affinity | Chosen. Go takes `GOMAXPROCS` from the lane. A greedy test reaches only its two or three neighbours, and four cores are just one lane. |

A batch starts when its recorded mean fits into 80% of a lane. Weights that were taken on a crowded machine are too low, so the lane must also have been 15% idle in the last second. That also keeps two clusters from starting in one lane at once.

A keeper process above each batch adopts the nodes that `sluice up` leaves behind, so `/proc` gives the processor time of all that a test has started. A cgroup would need root.

A tier follows from a mark above the test. Both tiers give the flags of the long tests, so a test that nobody has marked runs in full in the gate, and cannot drop out.

Smaller savings:

- Each batch checked that the program was up to date, for a second and under one lock. The runner now builds it once.
- 119 tests in packages with a shared cluster never use it. The runner finds them by the names that they mention, and starts none for their batches.

**Copies of stopped clusters.** A start and stop of three lone shards cost 10.5 to 14.3 CPU-seconds, and 4.2 to 5.6 from a copy, in five pairs on one to four cores. The first plan gave each batch a network namespace, so that the stored ports would fit. None is needed: meta nodes found etcd anew at whatever addresses they are given, and shard nodes announce theirs. Copies share a secret, so the original runs on a loopback address that no copy uses. `go test` alone uses copies too, or a test could pass for its author and fail in CI. Clusters with replicas or archives stay new, since their tests are about terms and timelines. No test had to change.

A profile of three packages showed no one cost to remove. Nearly half is the kernel's, much of it waking threads on other processors, and the page guard takes 7 to 12% in the nodes and up to as much in PostgreSQL.

### Every run

| Run | Machine | Time | CPU-seconds of the tests | Failed |
| --- | --- | --- | --- | --- |
| Gate, with guessed weights and fewer marks | shared, load 200 | 27 min | 22,500 | `TestSortsTogetherLeaveTheReserve`, `TestDamagedMemberCopiesAnew` |
| Gate, with copies | shared, load 160 | 19 min, warm cache | 14,700 | `TestDamagedMemberCopiesAnew`, for a standby that the test before had left unready |
| Gate, 18592045, a fresh clone with dependencies compiled | idle | 10 min 43 s | 13,600 | `TestLayoutIsThatOfTheLinkVersion` and `TestADumpThatBeginsDuringAConcurrentDrop`, both outdated by changes to the code |
| Gate, cbcc37c5, the same | for 6 minutes, loads of the deep tier had 10 of the processors too | 15 min 42 s | 19,400 | none |
| Deep, only its four heavy loads | 10 processors, shared with that gate | 9 min | 2,200 | none |
| Deep, most searches and old releases; stopped for lack of time | 10 processors of a busy machine | 16 min | 7,900 | none of those that ended |
| Gate, 078440bd, with dependencies compiled | idle, and slow | 16 min 43 s | 20,800 | `TestASplitAtTheEndOfAGlobalKeysBuild`, by [a race of its own](tests-that-failed-by-chance.md) |
| Gate, 880a7a56, the same | the same | 17 min 53 s | 22,700 | `TestARowMovesBackWhileASplitHasLeftItsCopy`, with 40001 "the schema has changed". It allows one second for retries, and shared its lane. That this was the cause is a guess; it is now marked as timed. |
| Deep, efa0efd5; stopped after 12 packages | idle, and slow | 10 min | | `TestASplitOutlivesANodeAtEachStep/split-decided`: a node that `Heal` had started was found stopped. The logs are lost, and it has not recurred. |
| Gate, efa0efd5, on a cold cache | another machine, slower still | 21 min 5 s | 24,600 | `TestWriterCommitsAcrossLocksThatDoNotCount`, for an [unknown cause](tests-that-failed-by-chance.md) |
| Gate, 961b8715, with dependencies compiled | a third machine, idle but for compilers | 11 min 47 s | 13,100 | none |
| Deep, only the suite `long`, 65a0b1ea | 8 processors, shared with other tests | 48 min | 11,200 | none |
| Gate, 5269cf16 | the third, idle but for compilers | 13 min 50 s | 15,600 | `TestShardServesWhileItsFormerPrimaryReadsItsFiles`, since the machine was [too quick](tests-that-failed-by-chance.md) |
| Gate, 124336d6 | the same, at a time when its host stole much | 17 min 49 s | 16,900 | none |
| Deep, 124336d6, whole | the same, idle | 19 min 16 s | 19,000 | none |
| Gate, 54754d3e | the same, idle but for compilers | 14 min 14 s | | Two upgrade tests, for [a real bug](bugs/partition-bound-runs-key-as-superuser.md), and `TestTheFirstSplitForeseesTheStatementsOfCalls`, whose refusal had been lifted |
| Gate, 9f3c9bc0 | the same | 12 min 15 s | | `TestRollbackThatACrashTakesBackRaisesNoAlarm`, by [a race of its own](tests-that-failed-by-chance.md), and two planted bugs whose line had changed |
| Gate, bd67681b | 24 of its processors, with other tests on the rest | 18 min 14 s | | none |
| Gate, 343daae3 | | stopped in its first minute, for [a bug found by reading](bugs/merge-hides-its-other-matches.md) | | |
| Gate, 93b3aaab | the same, idle | 12 min 5 s | | none |
| Deep, 93b3aaab; stopped with the drawn DDL unfinished | the same, idle | 21 min | | [A data race](bugs/log-is-closed-under-a-reader.md), and [a false 23503](bugs/restrict-fires-before-cascade-in-with.md) |
| Gate, a9cda2f1 | the same, idle but for compilers | 13 min 18 s | 14,700 | `TestEveryOperationExplainsEachOfItsSteps`, outdated by a change to `EXPLAIN` |
| Gate, c95abcc1 | the same, while its host stole up to 15% and its disk was nearly full | 26 min 23 s | 22,700 | none |
| Gate, 0496809a, with the weights of a9cda2f1's run | the same, idle | 14 min 44 s | 14,100 | `TestScripts/views`, whose refusal had been lifted, and `TestDistributeKeepsEveryValue`, for [a real bug](bugs/unfit-key-beside-trigger.md) |
| Gate, d66cd5fe | the same, idle | 12 min 59 s | 14,600 | `TestPublishedTableIsDeletedFromSpentDisks`. Its deletions nearly filled the primary's disk, which handed over, and that ended the test's own connection to it. The client had no error. The test now asks the primary of the moment, and fails if the first one has panicked or left for another reason. |
| Gate, f4425b7b | | stopped while building, to add that last check | | |
| Gate, e6a29f07 | the same, idle but for one test and a linter in its first minute | 14 min 50 s | 16,700 | none |
| Deep, e6a29f07; only its former two failures, and tests of upgrades and old releases | shared with `make check` | 2 min 30 s | 2,200 | `TestRollingUpgrade`, for [an open bug](bugs/export-gets-25p02-in-upgrade.md) |
| Deep, 4b03981b | the same, idle | about 16 min | | none |
| Gate, 7afac517 | the same, idle but for compilers | 12 min 44 s | | Two scripts' tests that other changes had outdated, and a planted bug whose line had changed |
| Gate, 66ddb834 | the same | 12 min 26 s | 13,800 | [A real race](bugs/wait-for-split-uses-up-retries.md); an import's test that met a new obstacle; and `TestScripts/views`, whose table grew between two looks, probably by autovacuum, which is now off for it |
| Gate, 00bc2423 | the same | about 12 min | | `TestStrandedDamagedAndEmpty`, by [a race of its own](tests-that-failed-by-chance.md) |
| Gate, 082483b4 | the same | 11 min 40 s | 12,900 | `TestSlotsOutlastAnOutageThatIsLongerThanTheirLease`, [probably by its own race](tests-that-failed-by-chance.md) |
| Gate, the code of 4b03981b | another machine | 10 min 54 s | 11,900 | `TestARowMovesBackWhileASplitHasLeftItsCopy`, for the race above, whose fix that code lacked |
| Gate, 6fde4c24 | the same as before, idle | 13 min 57 s | 14,400 | `TestAnUpsertOrLookupMeetsNoStray`, for [a real bug](bugs/upsert-waits-for-others-split.md) |
| Deep, 6fde4c24 | the same | 21 min 44 s | 21,400 | none |
| Gate, f770d625 | the same, idle but for compilers | 14 min 30 s | 15,500 | none |
| Gate, b16afcb6 | the same | 14 min 7 s | 16,400 | none |

Weights from the crowded runs, cut by 20 to 35% as a guess at an idle machine, planned 11% too little for the third. Its tests kept 73% of the processors busy.

The fourth run had nearly the same code as the third, yet every package took 15 to 70% more processor time, even those that only compute. The overlap explains a part at most. The likely cause is the virtual machine's host, which was not checked. So 12 minutes is not yet assured.

The same tests have so taken from 13,100 to 24,600 CPU-seconds, and the product's deadlines do not stretch with that. The runner now compares the batches that have ended with their weights, and fills its lanes that much less, by up to 1.6 times. Whether that prevents failures is not shown.

**Is the machine too full?** The runner reports that work waits for its turn about half of the time. Yet the tests of f770d625 kept only 66% of the processors busy, so those waits are bursts within lanes. Emptier lanes would take the gate over 15 minutes, and would probably have prevented none of the last failures, which were races or the luck of a draw. On cores where work waited 68 to 76% of the time, the 147 tests that were new since 0.6.0 passed, and so did all of the gate's tests of failovers, backups, damage and the feed. Each ran once or twice, which cannot show a rare failure.

Those new tests have no weights. The guess planned 1,590 CPU-seconds for them, and they took 1,860 on those cores. The whole gate took 4% less than planned. New weights would also regroup the tests that share a cluster, so none were recorded.

# Do the promises hold on the last commit?

A tester who wrote none of Sluice recorded what clients sent and got back while nodes failed, and checked the record against each promise. **No run lost a write, showed part of a transaction or gave a wrong outcome.** One failed for want of processors.

**No fault was injected on the last commit itself**, since the gates had the machine. The aim was 1,000 there. `sluice verify` judged 465 on two earlier commits, and the independent histories ran only on the older of them.

All ran on 6 to 8 cores of one machine whose load was mostly between 60 and 200.

## The promises, and what checked each

"Lists" and "mixed" are the earlier testers' loads, whose clients and checkers share no code with Sluice. "New SQL" is a third such load, described below.

| Promise | `sluice verify` | Other histories |
| --- | --- | --- |
| An acknowledged commit is on every shard, after any crash | `lost-write` | all |
| An error other than 08007 changed nothing | `failed-write` | all |
| No reader sees part of a transaction, or one that is lost | `torn-sum`, `dirty-read`, `snapshot` | all |
| One snapshot for a transaction, or at `READ COMMITTED` for a statement; no lost update | `snapshot` | all |
| A snapshot has all that was seen or acknowledged before | `real-time` | lists, mixed |
| No repeated or skipped row, and none from two attempts | `rows` | lists |
| A retry is silent until a result has left | `needless-restart` | lists |
| After that 40001, and no write takes effect twice | `replay` | all |
| A lookup by id is right, and never changes | `lookup` | all |
| Overload only delays or refuses | `errors`, on overloaded processors, but no run got 53300 | |
| A lock's taker sees its earlier holders' commits | `lock-rule` | lists, new SQL |
| Locks are gone when the client hears of the end | `locks` | |
| `SERIALIZABLE` allows no write skew | `serial` | mixed, new SQL |
| Unique and foreign keys hold across shards | `keys` | lists, mixed |
| Each addition counts once | `additions` | mixed |
| A reference table's copies are equal | `copies` | lists |
| DDL commits everywhere or nowhere | `schema` | lists |
| Sequences rise, and repeat nothing | `sequence` | lists |
| Each notification comes once, in order | `notifications` | lists |
| The feed has whole commits, once, in order | `feed` | mixed |
| A shard's trouble drops no connection, and gives only the stated errors | `connection`, `errors` | all |
| Nodes rejoin, and nothing stays prepared | `recovery` | all |
| No sound member is called damaged | `false-alarm` | |
| A split or a change of placement keeps all this | the faults `shard-split` and `move-table` | mixed, new SQL |

Not checked here: admission under a surge of clients, the rule on `ACCESS EXCLUSIVE` since a read, the retry boundary to the byte, upgrades under faults, `long-cut`, and 20,000 sessions. The project's own tests have those.

## Counts

| Commit | Check | Runs | Faults | Transactions | Result |
| --- | --- | --- | --- | --- | --- |
| 6a0b8132 | `sluice verify` | 14 | 300 | 313,147 | All held |
| 6a0b8132 | Lists, mixed, new SQL | 4 | 51 | 9,173 | All held |
| c95abcc1 | `sluice verify` | 5 | 143 | 116,569 | All held |
| c95abcc1 | `sluice verify` | 1 | 22 | 19,565 | **Failed**, see below |
| c95abcc1 | `sluice verify` | 3 | 62 | | Interrupted to free the machine, and not judged |

The judged runs of `sluice verify` had every kind of fault but `long-cut`, with and without the feed, on PostgreSQL 15 and 18. c95abcc1 has the last change to a protocol. Keys that triggers set and parsed bodies came later, and met only scripted cases at 3433c96b, with no split and no concurrent load.

**Of the 384 scripts of earlier bugs, only 140 were run**, drawn at random, on 486a8adc. 136 held. `cursor-function-stays-stale` and `moved-row-gets-false-errors` show bugs that are listed as open. `audit-trigger-decodes-text-for-each-row` times an insert, which took 3.4 s on crowded cores where it expects about 0.5. `second-split-meets-strays` could not run, since it expects three deleting backends where there were four.

**The run that failed** was one of five clusters on eight cores, and all five slowed at the same moment. Both its shards elected without a fault, a member took 44 s to rejoin, and three migrations waited 40 to 49 s. That broke `recovery` and `connection`. Its other checks held, and it became whole by itself. Both effects are known: [elections](bugs/overload-elects-without-a-fault.md) and [DDL](bugs/ddl-crawls-under-overload.md) under overload. Its seed was 984209362, and it was not run again.

**What a fault costs.** A cluster of two or three shards does 3 to 7 faults a minute, and uses about 25 processor-seconds for each, also with only 6 to 12 clients. So 1,000 faults take about 420 core-minutes. Give each cluster two cores. The 384 scripts of earlier bugs take about 210.

## The new features

The likeliest fault was a step that claims fewer keys than it touches, as [`MERGE` had](bugs/merge-hides-its-other-matches.md). None was found.

| Test | What it did | Size |
| --- | --- | --- |
| Probes | Ten open transactions read what one new kind of write will change. It commits, and they must then see the old state or fail, and at `SERIALIZABLE` must not commit. | 138 writes, 1,033 probes, part during a split's deletion |
| Beside PostgreSQL 18 | About 150 forms of `MERGE`, writes in `WITH`, locking joins, recursion, batches by `ctid`, views and statement triggers. Meanwhile tables moved, shards split, primaries died or DDL ran, and a subscriber followed. | 1,531 transactions |
| New SQL | Concurrent transfers by those forms with a posted audit, a queue claimed through a join, seats sold under a join's lock or a serializable range, and a ring that is rewired while recursive queries walk it. | 4,026 transactions, of which 1,679 beside 20 faults |
| pgvector and PostGIS | 22 queries and five kinds of index, under writes, after two kills, a move, a split and a restore. | One run |
| Scripted cases | Statement triggers, `SCROLL`, advisory locks in queries, workers that skip each other's rows, keys that triggers set, parsed bodies. | 54 cases |

| Find | State |
| --- | --- |
| [A locking join waited for a split's whole deletion](bugs/locking-join-waits-for-deletion.md) | Fixed |
| [`box2d` is rounded between shards](bugs/box-is-rounded-between-shards.md) | Open |
| [A statement's trigger fires before a key across shards is checked](bugs/statement-trigger-overtakes-check.md) | Open |
| [A `WITH` query cannot take a transition table's name](bugs/with-hides-transition-table.md) | Open |

## Changed tests

These were read, and not run against the faults that they guard.

| Test | Judgement |
| --- | --- |
| `TestTheFirstSplitForeseesTheStatementsOfCalls` | As strict. Its statement began to work, and the new one is still refused. The assertions are the same. |
| The three that use `walWriter` | As strict. They stop the same process, and now wait until it exists. |
| The planted bugs of epochs, and of global keys' notes | As strict. The same values are forced, and the same checks must catch them. |
| pgvector's nearest neighbours | As strict in its comparison. It no longer has an index on an expression, which the run above had. |
| `TestEpochsGrowOnlyOnAFullMachineAndFurtherOnASlowNetwork` | Went with the feature that it tested. |
| `TestTenThousandDrawnDDLStatements` | As many statements, in 20 runs of 500 where there were 5 of 2,000. Schemas so grow less old. |
| `TestPublishedTableIsDeletedFromSpentDisks` | Its assertions are the same. The handover that broke it is within the promises: it took 0.3 s, all members were at one position, and none ran out of space. Its old connection would also have noticed a primary that crashed during the deletions, and nothing there does now. A search of the logs for `PANIC` would restore that. |

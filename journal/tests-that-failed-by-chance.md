# Tests that failed by chance

Several tests failed now and then on a machine at a load of about 200. Most were blamed on the machine at first. Running one test beside 8 to 24 busy loops on four cores, each in a process session of its own, brought the failures back within minutes. Cutting a time limit to a millisecond, or widening a window with a pause, then found their siblings.

| Test | At fault | What was done |
| --- | --- | --- |
| `AGatewayKeepsToItsBoundsOnMemory` | Product | [Links](bugs/slow-peer-breaks-link.md) |
| `TransactionsOnTheirOwnRowsNeverRestart` | Product | [The snapshot after a lock](bugs/slow-snapshot-after-lock-restarts.md), and [others' savepoints](bugs/trigger-blamed-for-others-savepoint.md) |
| `SortsTogetherLeaveTheReserve` | Product | [A new shard's setup](bugs/setup-served-before-it-was-durable.md) |
| `DamagedMemberCopiesAnew` | Test | It switched to a damaged member, which may find the damage before it serves. The switch now comes first. |
| `NoReadSeesPartOfATransfer` | Test | It started one cluster after another. `sluice verify --reads` keeps one until the same count is reached. |
| `SwitchesAndARollingRestartLoseNothing` | Test | If its sale ended first, it began again with one twice as long. It now goes on in the next sale, and repeats only the step that the last did not cover. |
| `WritersPassAFirstSplitThatWaitsForATable` | Unknown | It and the next passed 3 of 3 beside 24 loops, with links mended. A broken link would have ended the work whose wait they poll for. They now fail at once with its error. |
| `ASplitAtTheEndOfAGlobalKeysBuild` | Test | In a later gate its build ended well, without waiting. The test locks a shard's rows straight after a client has inserted them, and a participant commits only after the client has heard, so it can lock none. With no row locked it fails with the same words. It now waits for the rows. |
| `AHungArchiveDoesNotFillASharedDisk` | Unknown | It passed 4 of 4 beside 8 loops, and is unchanged. |
| `PreparedTransactionsDrainBehindSlowLinks` | The machine | It demands a failover within 8 s under 1,600 sessions. It is unchanged, and needs cores of its own. |
| `ShardServesWhileItsFormerPrimaryReadsItsFiles` | Test | The machine was too quick. It read the test's 16 GB of holes at 35 GB/s, within the second that a fence waits, so the former primary rightly won. The test now measures that speed, and makes three seconds' worth. |
| `WriterCommitsAcrossLocksThatDoNotCount` | Unknown | "The transaction's snapshot has expired", once, on a machine 2.3 times slower than its weights. By reading, that takes a gateway that the oracle has not heard for 3 s, a new oracle that has not heard it within 0.5 s, or a new term. The logs were lost, so a failed test now prints its nodes' warnings. A slow machine also runs fewer tests at once. |
| `FilesThatPostgresRemovesAreNotMissed` | Test | Each look for the removed files opened a connection to every database, and closed none. A long wait so ended in "too many clients". It now opens them once. |
| `RollbackThatACrashTakesBackRaisesNoAlarm` | Test | It asked for the WAL writer straight after a promotion, before that had started. It and two like it now wait for that process. |
| `StrandedDamagedAndEmpty` | Test | The primary kept 17 files of WAL, where 16 are allowed. By reading, the tracker's slot had not moved yet: it does so at a pulse, and the test waited only for the members' slots. It now waits for all. |
| `SlotsOutlastAnOutageThatIsLongerThanTheirLease` | Probably the test | It saw its dead slot absent, and then seven slots. That slot is made behind the node's back, so the first look may have had a snapshot from before it. Waiting for a gateway to show the slot before the outage failed once in three runs, which fits. The test now asks the shard's PostgreSQL, where it made the slot. A second reader found that this had dropped the gateway's view, which the test again checks. |
| `ARowMovesBackWhileASplitHasLeftItsCopy` | Product | [The wait for a split](bugs/wait-for-split-uses-up-retries.md). Its last failure was on the release's code, before the fix. |
| `AnUpsertOrLookupMeetsNoStray` | Product | [A step without tables waited](bugs/upsert-waits-for-others-split.md), on a shard that each session draws. |

Reading for siblings found these, none of which had been seen to fail.

- Four tests stopped a program of many threads with a bare signal, which [returns too early](ci.md#a-stopped-node-that-committed).
- Three tests of damaged WAL slept 400 ms for the second standby. They now ask it.

`StatementsOnTheSameKeysStopDeadlocking/one_snapshot` passed with the order taken out of the code, since conflicts hid its deadlocks. It now allows 12 of those. With the order, 60 runs on busy cores had 1 to 4. Without it, eight had 8 to 30, and six failed. The test's other forms then all fail.

# Tests and promises that had been weakened

A model that had written none of them compared the tests and the manual of 0.6.0 with those of earlier releases. Some tests had been made easier after a failure, and a rewrite of the manual had dropped promises without a word. This is what became of each.

## Tests

| What had been lost | Now |
| --- | --- |
| The gate met four kinds of fault, and no refusal. | It also meets an empty, damaged and full disk, a loss of power, lagging standbys, a stopped oracle, a zone's cut, a clock's step, and a fault during a move. Another run has 900 clients on 16 backends. With 500, one run refused only 231 transactions, which was too near to none. Together they take about 300 processor seconds. Hung and slow disks are met only by `test/failover`, and splits by `test/split`. |
| `DamagedMemberCopiesAnew` no longer chose a member whose page was already damaged. | That is a case again. It lets the switch fail, since the member may find the damage first, and still demands the right row and a new copy. |
| `DurableIsOnASecondDiskAndComesInTime` allowed a silent standby 40 ms for 10, and took that figure from the code, so no change of it could fail. | Both figures are in the test. It demands 10 ms where trips take up to 3 ms. For slower standbys 40 is the [design](crowded-machines.md), and a cost in the changelog. |
| All clusters greeted with an id. | Only the tests of that flag do. |
| `ARowMovesBackWhileASplitHasLeftItsCopy` got a lane on a guess. | Its cause was a bug, and is fixed. It keeps the lane, since it gives its statements one second. |
| Drawn DDL ages a schema by 500 statements, where it was 2,000. | **Not restored.** A run of 500 takes 220 s, and those of 2,000 never ended within a tier. |
| `PublishedTableIsDeletedFromSpentDisks` accepts a handover. | **Not restored.** A handover is within the promises. |
| pgvector's index on an expression was replaced by a plain one. | **Not restored.** Its order was not exact, so it could not be compared. |

The tests that changed with the fixes since 0.6.0 were read by a model that had not changed them. Each was as strict, or had changed with a promise that the changelog names.

## Promises

Most of the dropped sentences still had their tests, and are back on their pages. `test/audit/manual_test.go` has tests for six that had none. One was false: a session that loses its membership in the role of `SET ROLE` does not always get 42501. It keeps the role for as long as it keeps its backend, and on PostgreSQL it always does. The manual now says so.

These stay out, since no test here shows them or they were never exact: the guard's bound of 20 s, five minutes for an absent old server, a whole shard's crash in 2 s, the old bounds of admission, and rolling upgrades.

## Earlier testers' scripts

Three scripts of earlier bugs could no longer run, since they paused the import when a query's text named a table, and it now reads through a function. Copies that go by the table's lock instead all hold: a `TRUNCATE` and a `VACUUM FULL` during the copy, and a migration during the way back.

A fourth read a sequence's file while its damaged member was taking a new copy, and holds without that read. Two on materialized views rely on a search path that PostgreSQL 17 took away, and hold on 18 once their functions have their own.

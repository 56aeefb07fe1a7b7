# Code that the planner ran left traces on a shared backend

Found by a model testing roles and rights.

**How it showed.** A function in a table's statistics called one that ran `PREPARE mine`. Another session of that role then got 42P05 from a query on the table. `DEALLOCATE ALL` ran there too, and freed the statement that was being planned. While no table was distributed, dynamic SQL could leave any setting in the same way. Trying the first fix gave two siblings: a function with DDL, which makes no calls, updated one copy of a reference table, and another changed its role's password on one shard.

**Cause.** Such a function is refused when a statement calls it. But the planner runs the constant calls in statistics, indexes, partition keys and checks, which no proof of a query sees. It also puts an operator's negator in its place. And a function that has been altered to `VOLATILE` stays in its index or range type, so it was not enough to watch the immutable ones.

**Options.**

| Option | Verdict |
| --- | --- |
| Refuse such functions in DDL | Existing clusters would keep them, and dumps would not restore. |
| Count a table's folded functions as code of each query on it | Views, heirs, foreign keys and range types each need their own list, and each list so far has had a gap. |
| Count them for all statements | Chosen where the code is allowed at all. It is slow, but only in a database that has such a function. |
| Let the body refuse | Chosen for code that is never allowed. It rests on no proof about callers. |

**Fix.**

- Shards keep a body that raises 0A000 for any function with `PREPARE`, `DEALLOCATE`, `DISCARD` or `LISTEN`. So they do for one that would be refused, may write, and can be reached from such a place. Clients still see their own text.
- The guard before `EXECUTE` refuses the first two as well.
- Shard 0 lists the functions of statistics and range types, and those of indexes that are no longer immutable. If one of them, or of an operator or a check, may change a setting or run SQL that the gateway has not read, every statement counts as leaving traces. If it may write, the node asks PostgreSQL after each what was locked, as it does for dynamic SQL.
- A statement that may run such SQL is not kept prepared. `DEALLOCATE ALL` spares the unnamed statement, so a text that gets past the guard frees nothing of the node's that is in use.

**Cost.** Statements with dynamic SQL that makes no call are planned each time. DDL other than on tables lists those functions again.

**Tests.** `TestFoldedCodeCannotChangePreparedStatements`, `TestFoldedCodeChangesNoShardAlone` and `TestUnseenCodeLeavesNothingToOtherSessions` in `test/calls`.

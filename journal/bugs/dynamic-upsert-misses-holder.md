# Dynamic SQL takes over a deleted row without the lock rule

**Part of this bug is open.** It was found by reading the [fix for upserts](row-lock-waits-without-lock-rule.md). It needs a cluster in which no table is distributed, since such functions are refused otherwise. `DO` blocks [are right](block-escapes-row-lock-rule.md).

**How it shows.** At `REPEATABLE READ`, a function's `EXECUTE` upserts a row that another transaction is deleting. It waits, inserts the row, and goes on under a snapshot that lacks the deleter's commit.

**Cause.** No claim says that the function upserts, and PostgreSQL's list of locks shows an upsert as it shows any write.

**Fix, in part.** A function that runs SQL which it builds, and whose text has `DO UPDATE`, is taken to upsert in every table. With `DELETE FROM` it is taken to delete in every table. Audit triggers have neither.

**Cost.** Such a transaction counts as taking over from every concurrent `DELETE`, or as holding the row of every concurrent upsert, so it or they can get 40001, whatever their tables. A model trying to break the fix showed that as `dynamic-delete-restarts-other-upserts`. It stays, since the alternative is a wrong answer.

**Still open** for SQL that comes from an argument or a table, or whose words an escape or a concatenation hides, as `built-upsert-spelled-otherwise` showed. The answer is then that of PostgreSQL's own `REPEATABLE READ`, which lacks Sluice's lock rule.

| Considered | Why not |
| --- | --- |
| Claim that dynamic SQL upserts and deletes everywhere, as for blocks | Any two overlapping transactions with such an audit trigger would conflict. |
| Count the tables that PostgreSQL says it has written | Each `DELETE` of any row there would restart all such writers. |
| Take the tables that it has inserted into from PostgreSQL's counts | They cover the whole transaction, so its plain inserts would count as upserts. |

**Test.** `TestUpsertInDynamicSQLBehindADelete` in `test/transactions`.

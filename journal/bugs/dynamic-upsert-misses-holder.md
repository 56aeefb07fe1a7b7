# Dynamic SQL takes over a deleted row without the lock rule

**This bug is open.** It was found by reading the [fix for upserts](row-lock-waits-without-lock-rule.md). It needs a cluster in which no table is distributed, since such functions are refused otherwise. `DO` blocks [are right](block-escapes-row-lock-rule.md).

**How it shows.** At `REPEATABLE READ`, a function's `EXECUTE` upserts a row that another transaction is deleting. It waits, inserts the row, and goes on under a snapshot that lacks the deleter's commit.

**Cause.** No claim says that the function upserts, and PostgreSQL's list of locks shows an upsert as it shows any write.

| Considered | Why not |
| --- | --- |
| Claim that dynamic SQL upserts and deletes everywhere, as for blocks | Any two overlapping transactions with such an audit trigger would conflict. |
| Count the tables that PostgreSQL says it has written | Each `DELETE` of any row there would restart all such writers. |
| Look for the words in the function's text | The SQL may come from an argument or a table. |

**Test.** `TestUpsertInDynamicSQLBehindADelete` in `test/transactions`.

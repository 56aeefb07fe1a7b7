# Dynamic SQL takes over a deleted row without the lock rule

It was found by reading the [fix for upserts](row-lock-waits-without-lock-rule.md). It needs a cluster in which no table is distributed, since such functions are refused otherwise. `DO` blocks [are right](block-escapes-row-lock-rule.md).

**How it shows.** At `REPEATABLE READ`, a function's `EXECUTE` upserts a row that another transaction is deleting. It waits, inserts the row, and goes on under a snapshot that lacks the deleter's commit.

**Cause.** No claim says that the function upserts, and PostgreSQL's list of locks shows an upsert as it shows any write.

**First fix.** A function that runs SQL which it builds, and whose text has `DO UPDATE`, was taken to upsert in every table. With `DELETE FROM` it was taken to delete in every table. Audit triggers have neither.

That was both too strict and too weak. Such a transaction could restart for a `DELETE` or upsert in any table (`dynamic-delete-restarts-other-upserts`). And it missed SQL that comes from an argument or a table, or whose words an escape or a concatenation hides (`built-upsert-spelled-otherwise`).

**Fix.** The shard asks PostgreSQL's counts of changed rows. That had been rejected, since they make plain inserts count as upserts. But [plain inserts have to count](insert-misses-holder-of-its-key.md).

| Considered | Why not |
| --- | --- |
| Claim that dynamic SQL upserts and deletes everywhere, as for blocks | Any two overlapping transactions with such an audit trigger would conflict. |
| Count the tables that PostgreSQL says it has written | Each `DELETE` of any row there would restart all such writers. |

**Test.** `TestUpsertInDynamicSQLBehindADelete` in `test/transactions`.

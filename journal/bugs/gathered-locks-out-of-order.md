# ORDER BY ... FOR UPDATE that gathered rows locked out of order

**Found by** a model comparing the manual's limits with PostgreSQL.

**How it showed.** `SELECT ... WHERE k IN (TABLE plain_table) ORDER BY k FOR UPDATE` waited for its first row, and meanwhile held later ones on other shards. Transactions that all lock in one order could so deadlock, and one was retried or got 40001.

**Cause.** Rows are locked in order by a claim, which had to be a statement's first three steps. Here the gathering came first, so all shards locked at once.

**Fix.** A claim may follow steps that only gather. They run again with each list of candidates and, at `READ COMMITTED`, once more for the query itself, so that the result is that of one moment. Its steps also keep a recursive `WITH`; other `WITH` queries have become subqueries or inputs by then.

**Cost.** Such a query takes a round trip for each change of shard, and gathers twice at `READ COMMITTED`.

**Still open**, as `some-locks-out-of-order`. A query that calls a function which writes or sleeps still locks on all shards at once, since it cannot be run for rows that it may not return. Other volatile conditions, and gathering under a `LIMIT`, are [locked in order now](../locked-joins.md).

**Test.** `TestOrderedLocksOfAQueryThatGathers` and `TestOrderedLocksGatherAgainAfterWaiting` in `test/sql`. `TestOrderedLocksOfAQueryWithAVolatileCondition` shows what is open.

# ORDER BY ... FOR UPDATE that gathers rows locks out of order

**Still open.** It loses nothing and answers nothing wrongly.

**Found by** a model comparing the manual's limits with PostgreSQL.

**How it shows.** `SELECT ... WHERE k IN (TABLE plain_table) ORDER BY k FOR UPDATE` waits for its first row, and meanwhile holds later ones on other shards. Transactions that all lock in one order can so deadlock, and one is retried or gets 40001.

**Cause.** Rows are locked in order by a claim, which must be a statement's first three steps. Here the gathering comes first, so all shards lock at once.

**Not tried.** A claim could follow the gathering. At `READ COMMITTED` it takes a new snapshot for each list of candidates, so the gathered rows would be from an earlier moment than the rest, unless they were gathered again each time.

**Test.** `TestOrderedLocksOfAQueryThatGathers` in `test/sql`, which is expected to fail.

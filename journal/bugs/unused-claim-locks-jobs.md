# Claims locked rows that PostgreSQL never reaches

Found by a model testing writes across shards, and by one testing advisory locks.

**How it showed.** In `COALESCE(claim, claim)` the second locked a job although the first had found one, so other workers saw an empty queue. `WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1` locked every job.

**Cause.** A subquery is an earlier step, and runs whether or not it is needed. Gathered rows have no index, so their condition ran before the sort.

**Fix.** A locking subquery gets the conditions under which PostgreSQL comes to it: the earlier arguments of `COALESCE`, `CASE` and `OR`, and the terms of `WHERE` that name no column. If a row's values choose the branch, or it is a later operand of a `UNION ALL` under `LIMIT`, it is refused. A query that takes advisory locks under `ORDER BY ... LIMIT` sorts first.

A subquery still locks if the query around it finds no rows. That is listed as a difference, since `UPDATE workers SET job = (claim) WHERE id = 7` is too common to refuse.

**Cost.** A guarded claim with a subquery in its guard is a `JoinLock`, and so takes the same time as [a second claim](backlog-stops-claims.md).

**Test.** `TestJoinsLockTheRowsThatPostgreSQLDoes`, `TestLocksThatCouldReachTooFarAreRefused` and `TestAnOrderedSearchTakesOneAdvisoryLock`.

# A claim over a sorted subquery locked every job

Found by a model, testing the fix for [claims that lock too much](unused-claim-locks-jobs.md).

**How it showed.** `SELECT id FROM (SELECT * FROM jobs ORDER BY id) j WHERE pg_try_advisory_lock(id) LIMIT 1` returned one job and kept locks on all 30. So did `ORDER BY id FETCH FIRST 1 ROW WITH TIES`.

**Cause.** PostgreSQL pushes the condition into the subquery. Gathered rows have no index, so it ran below the sort. The planner sorted first only for an `ORDER BY` of the same query, and never with ties.

**Fix.** A sort in a subquery without a limit counts too, and is fenced off from the locks. With ties, the sort keys are passed up and the outer query names them again. PostgreSQL sees that the rows are in that order, and reads one more than it returns.

**Left open** (unreached-claim-locks-its-row). A subquery with `FOR UPDATE` is an earlier step. It still locks under `LIMIT 0`, behind a false `AND` outside `WHERE`, and in a clause of `ON CONFLICT` or `MERGE` that is not taken. No fix was tried.

**Cost.** One more subquery in such a plan, which was not timed.

**Tests.** `TestAnOrderedSearchTakesOneAdvisoryLock` and `TestAClaimThatIsNeverReached` in `test/sql`.

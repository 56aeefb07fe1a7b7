# A loop in a lone `DO` or `CALL` fetches rows ahead

Found by a model testing the fixes to stored code. It is open.

**How it shows.** A procedure leaves a loop over `SELECT take(id) FROM jobs` at the third row, and ten jobs are deleted. Only plain tables are needed.

**Cause.** PL/pgSQL fetches 10 and then 50 rows ahead unless its code may commit. On a shard no code may.

**What was considered.** Only a loop over a declared cursor fetches no rows ahead. A body is the same within a transaction block, where PostgreSQL does fetch ahead, so it would need both forms of each loop. That was not built. Where the query is a call, the gateway knows the case and refuses it.

**Test.** `TestALoopThatALoneBlockLeaves` in `test/calls`.

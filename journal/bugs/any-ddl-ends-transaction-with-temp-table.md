# Any DDL ended every transaction that had a temporary table

**Two parts of this bug are open.** Neither loses anything or answers wrongly.

**Found by** a model testing what clients send.

**How it showed.** A transaction made a temporary table, and another session committed `CREATE TABLE` or `TRUNCATE` of something else. The first one's next statement got 40001, at `READ COMMITTED` too.

**Cause.** A temporary table gives its transaction a private catalog, but not the schema's lock. When a shard refused that catalog's version, the session restarted.

**Fix.** The session puts its temporary tables onto the newest catalog, and plans again. It notes that catalog as committed, so `REPEATABLE READ` still notices a changed table. Its own questions, such as the check of a setting or the drop before the commit, carry no version. A query within DDL still restarts, since `REFRESH` relies on the catalog that it has checked.

A first design caught up within those questions too. That could have changed the catalog between a statement's plan and its run.

At `REPEATABLE READ`, a transaction that begins with a temporary table reads shard 0's latest state, like one that begins with a write there. So it can still get 40001 for DDL that names no tables, or whose table shares one of 61 bits with a table that it has read. The first version of the test met that by chance in a shared cluster.

**Still open.**

- `changed-code-ends-temporary-table`: the transaction still restarts if the DDL changes what any function may do, or if another table has a temporary one's name. The gateway does not know a temporary table's defaults and checks, whose functions might now need other shards.
- `temporary-table-counts-as-every-table`, which the fix's test showed: for the same reason, a statement that uses a temporary table may read anything on shard 0. At `REPEATABLE READ` the second such statement gets 40001 if any write or DDL has committed there since the first. That needs no DDL, and is older than the fix.

Both need the temporary table's definition in the catalog. That was not tried.

**Tests.** `test/schema/temporary_test.go`.

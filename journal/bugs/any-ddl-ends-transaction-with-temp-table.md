# Any DDL ended every transaction that had a temporary table

**Two parts of this bug are open.** Neither loses anything or answers wrongly.

**Found by** a model testing what clients send.

**How it showed.** A transaction made a temporary table, and another session committed `CREATE TABLE` or `TRUNCATE` of something else. The first one's next statement got 40001, at `READ COMMITTED` too.

**Cause.** A temporary table gives its transaction a private catalog, but not the schema's lock. When a shard refused that catalog's version, the session restarted.

**Fix.** The session puts its temporary tables onto the newest catalog, and plans again. It notes that catalog as committed, so `REPEATABLE READ` still notices a changed table. Its own questions, such as the check of a setting or the drop before the commit, carry no version. A query within DDL still restarts, since `REFRESH` relies on the catalog that it has checked.

A first design caught up within those questions too. That could have changed the catalog between a statement's plan and its run.

## Any commit did the same at `REPEATABLE READ`

The first fix's test showed `temporary-table-counts-as-every-table`: the second statement on a temporary table got 40001 if anything had committed on shard 0 since the first.

**Cause.** There were three, and the first guess named only the second.

1. `CREATE TEMP TABLE` looked like DDL that only locks. So its branch took no snapshot, and could only ever read shard 0's latest state.
2. The gateway did not know the table's defaults and checks, so each statement on it might read and write everything.
3. The locks on it counted as locks on tables that others use.

**Fix.** After each definition the gateway asks PostgreSQL for the tables' expressions, and whether they depend on a user's function, operator or domain. If they only compute or draw from sequences, statements on them are proved as any other, and changed functions no longer concern them. The list of locks leaves temporary tables out.

The first version took any row of `pg_depend` for a user's function, since built-in ones have none. But `nextval` and `now()` are replaced on a shard, so every `serial` column counted as code.

The first cause stays. For a while the definition counted as a write, so that its branch imported the snapshot, as PostgreSQL takes it then. A model trying to break that showed `temp-table-first-restarts-lock`: "make a staging table, lock, merge" then failed for any commit since the `CREATE`, where it had worked. That is the commoner use, so it was undone.

**Cost.** One more catalog query in the round trip of each such definition.

**Still open.** `temporary-table-first-restarts-reread`: such a branch can only read shard 0's latest state, and all the transaction's reads there run on it. So it restarts if a table that it reads there has changed, and its snapshot cannot move. The same model showed one such order as `temp-insert-pins-snapshot`, which had passed by luck while an insert into the table moved the snapshot.

`changed-code-ends-temporary-table`: a table with a user's code in its definition may still read anything. Its transaction restarts if DDL changes what any function may do, and at `REPEATABLE READ` it counts as taking over every row lock on shard 0. Any DDL also restarts a transaction whose temporary table has another table's name.

A later model saw three more things, and left no scripts. `LOCK` of a temporary table gave 42P01, which is [fixed](temporary-table-cannot-be-locked.md). In a transaction that starts with one, `ALTER TABLE ... ADD CHECK` read past the snapshot, which is [fixed](temporary-check-reads-past-snapshot.md). Both are older than these fixes. And its `ALTER TABLE` beside unrelated DDL sometimes got 40001. That did not show at b47fa4ba, in six forced orders and 60 tries beside a loop of DDL, and is no longer listed.

**Tests.** `test/schema/temporary_test.go`.

# `SET CONSTRAINTS` in stored code reached one shard

**This bug is partly open.** Found by a model testing what clients send.

**How it showed.** After `CALL defer_all()`, inserts of a child before its parent failed for 5 of 9 keys. `CALL check_all()` passed 5 of 9 broken foreign keys. Nothing wrong was stored, since the commit checks every shard.

**Cause.** The statement goes to all shards. In code it counted only as a write, so the call ran on one.

**First fix, since deleted.** A `CALL`, `SELECT` or `DO` that used no table and had no other effect ran on every shard. That proof kept failing. It missed `CALL`, a call beside `clock_timestamp()`, and a block that used a temporary table, which then got 42P01 (`block-with-set-constraints-misses-temp-table`, found by a model testing SQL).

**Fix.** The code runs once. The statement may stand under a condition, and PostgreSQL has no way to ask for the mode. So a guard before it adds a note to a local setting, which a subtransaction rolls back together with the mode. When the statement ends the gateway takes the notes, and the other shards repeat them in order, with names resolved by the code's search path. A shard that took part in the statement leaves out the checks before the last deferral, since its rows may have been written after that. Notes can be forged, so they are followed with the caller's rights alone. This first missed the queries that `set_config` and `CREATE TABLE AS` run, as a model testing it found (`set-constraints-lost-in-other-statements`): children before their parents got a false 23503. Those are now followed too.

**Cost.** Such a statement runs in a batch of its own, with a round trip to each shard that the transaction has reached. If it did set constraints, one to every other shard follows. A statement that is its whole transaction pays nothing, since its commit checks all.

**What is open.** A handler cannot catch another shard's violation, which is found after the code has returned. The statement fails with that error.

**Within one statement.** A trigger's deferral on one shard did not reach the rows that the statement wrote on another, and its check did not see them. PostgreSQL's answer depends on the order of the rows, which the shards do not share. Such code is now refused in `COPY`, and in a write across shards other than an `INSERT` of one row. `constraints.sql` had a case that passed only because the row that checks came first. It now expects the refusal.

**A closed schema.** A named constraint in a schema that the caller may not use was left out on the other shards. Three ways to follow a name in a closed schema were worked out.

| Way | Fault |
| --- | --- |
| Follow it as the superuser, or as the table's owner | `IMMEDIATE` runs the waiting checks, and before PostgreSQL 18 an exclusion constraint's expressions run as the current role. Leaving those out by name is not safe, since the statement looks names up in a later catalog than the test does. |
| Follow only `DEFERRED` so, which runs nothing | The usual function defers and then checks. The other shards would stay deferred, where today they end up right. |
| Check `ALL` in a subtransaction, and keep only that constraint's error | Another's violation can come first and hide it, and the mode would not change. |

Refusing such code was no choice: the usual function defers, writes one key's rows and returns, and always got right answers. Refusing a later write on another shard would stop two calls of it in one transaction.

The first way was then built, with a list of the checks that can run a user's code. A model testing it got the superuser's rights twice. A deferrable trigger is refused only when its statement has ended, so a `DO` block could make one and have it run. Once that was listed, the list was read by an old snapshot, which lacked another session's new exclusion constraint. Neither was released.

So only `DEFERRED` is followed as the superuser. For `IMMEDIATE` the session remembers which shards have not followed. After each later write it asks those whether they have written that constraint's tables, and refuses if so. That stops two calls for keys on different shards in one transaction. `test/schema/view_rights_test.go` covers both.

**Tests.** `constraints.sql` in `test/sql`, and `TestSetConstraintsInAFunctionThatAlsoUsesATable` in `test/transactions`. `TestAHandlerOfAConstraintThatAnotherShardBreaks` is expected to fail.

**The refusal is too wide.** A model that tested it called a function twice in one transaction, for keys on two shards. The function defers a constraint in a closed schema, writes, and makes it `IMMEDIATE`. The second call gets 0A000, where 0.3.0 was right. The session's list of unfollowed constraints only grows: it should lose a shard whose own code has set that mode, and follow `ROLLBACK TO`.

# `SET CONSTRAINTS` in stored code reached one shard

**This bug is partly open.** Found by a model testing what clients send.

**How it showed.** After `CALL defer_all()`, inserts of a child before its parent failed for 5 of 9 keys. `CALL check_all()` passed 5 of 9 broken foreign keys. Nothing wrong was stored, since the commit checks every shard.

**Cause.** The statement goes to all shards. In code it counted only as a write, so the call ran on one.

**What is fixed.** `Effects.SetsConstraints` follows it through calls. A `CALL`, `SELECT` or `DO` that uses no table and has no other effect runs on every shard, as the statement does, and the client gets shard 0's answer. That costs such a call a branch on each shard. The first try missed `CALL`, whose route names shard 0 for lack of a key.

**What is open.** Code that also uses a table or has another effect must run once, so the mode changes on its shard alone. That is right for its own rows, and wrong for the transaction's on other shards. A handler that catches the check's error acts for its own shard too.

| Considered, and not built | Why not |
| --- | --- |
| Refuse such code | The usual function defers, writes one key's rows and returns, and gets right answers. |
| Send its `SET CONSTRAINTS` to the other shards afterwards | It may stand under a condition, and PostgreSQL has no way to ask for the mode. The body would have to be rewritten to record it. That looks possible, and time ran out. |

**Tests.** `constraints.sql` in `test/sql`. `TestSetConstraintsInAFunctionThatAlsoUsesATable` in `test/transactions` shows the rest.

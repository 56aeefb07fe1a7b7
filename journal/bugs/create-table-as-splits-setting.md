# A setting made within CREATE TABLE AS reached only one shard

Found by a model testing the fixes to sessions. Its script was lost, so the bug was reproduced from its name, by comparing sixteen kinds of statement with PostgreSQL.

## How it showed

After `CREATE TABLE t AS SELECT enter(2)`, a query saw the tenant 2 on one shard and 1 on the others. So it did after `SELECT INTO`, a `TRUNCATE` trigger, a `CALL` with DDL, a new column's default, a new check, and a call in an argument of `EXECUTE` or `set_config`.

## Cause

The session took settings over only after a client's own query or `DO` block. It did not after the queries that it runs for itself, nor after other DDL. And it asked one shard, though DDL runs a table's code on whichever shards have rows.

## Fix

Every statement that the session sends now passes through one function, `watch`. For DDL it asks each shard that the transaction has reached, and takes a value that has changed on any. What a materialized view's query sets is undone, as in PostgreSQL.

A first version asked the analysis of stored code what `ALTER TABLE` may set, and missed defaults and checks, since that analysis does not look into definitions. The planner now adds the calls that the statement names, and the table's checks where those run again.

A function that names its setting at run time was still passed over, since DDL may only store the call (`ddl-leaves-setting-on-one-shard`). The planner now tells the two apart: `SET DEFAULT` and `NOT VALID` only store, and all else is refused as a query is. Looking for siblings found four. A domain's default, a partition's bound and a bare `set_config` in a default are now followed. An `ALTER TABLE` inside a block is refused: its text may be built, and is known only from shard 0's notes, after the session had to decide what to watch.

That check went by the catalog after the block, so it missed a function or a check that the block had dropped or replaced again. It now goes by the catalog before the block too. For what exists only in between, it follows calls by name through the commands' text. Refusing all code after any such definition was tried first, and stopped a migration that merely defines a tenant's setter beside a new column. An operator or cast that lasts only within the block is not followed. Comparing the shards' settings afterwards would be simpler, but PostgreSQL lists none whose name has a dot.

## Cost

Two round trips to each shard, for DDL that names code which may set something.

## Test

`TestSettingsMadeByCodeMatchPostgres` in `test/session`, and `TestDDLLeavesNoSettingOnOneShard` and `TestABlockLeavesNoSettingByAFunctionThatIsGone` in `test/schema`.

# The catalog and schema versions

*The scan of functions' bodies for names gave way to [parsing them](classes.md#bodies), and the search of whole catalogs to [what a statement has touched](ddl-costs.md).*

## Problem

A gateway plans from a copy of the schema. The copy must never be half of one version and half of another, it must include a transaction's own uncommitted DDL, and keeping it must be cheap, because a migration runs hundreds of statements in a row.

## Where the copy comes from

**Read PostgreSQL's catalogs on each load.** Rejected by reasoning. `pg_get_expr` and `pg_get_viewdef` lock the relation and read the newest catalog rows, not the snapshot's. A gateway that reloaded after migration step 1 would wait behind the table locks of step 2, with all its sessions behind it.

**Keep descriptions in a table, written by the DDL's own transaction.** Chosen. A load is one ordinary read of `sluice.objects`, which returns only the rows newer than the gateway's version. The changing transaction reads the same rows to get its private catalog, and a savepoint rolls them back for free.

To find what a statement changed, shard 0 sums the row identities (`ctid`, `xmin`) of each object's catalog rows and compares that stamp with the stored one. That scans the users' part of the catalogs for each statement, but needs no knowledge of what a statement can cascade to.

Measured on one PostgreSQL 15 with 200 tables of 7 columns and 2 indexes, on a machine shared with other work, single runs:

| Step | ms |
| --- | --- |
| Describe everything (only after renaming a table, type or schema) | 210 |
| Stamps, first version | 39 |
| Stamps, without the join | 7.5 |

The first version joined the sums to `pg_class`. Statistics on the catalogs lag behind a migration, so PostgreSQL chose a nested loop over the aggregate. Now `pg_class` is one more branch of the same union. That still grew with the schema, so a statement on tables now scans only the relations that its transaction has locked. The same goes for the search for new sequences, and the list of all objects is sent only after a drop. The lock, the end of the change and new types' OIDs no longer take round trips of their own.

599 statements that build 200 tables on 4 shards, both versions side by side, one run, at a load of 64 to 88 on 32 cores:

| | Before | After |
| --- | --- | --- |
| Wall time | 54 s | 28 s |
| PostgreSQL's CPU time, all shards | 78 s | 30 s |

What remains is spread thin. Sluice's functions take about 11 ms a statement on shard 0 and 4 ms on each other shard. The rest is the statement itself, the commit, and waiting for a core.

## Going by the difference

*Checks still do. Repairs of rows go by [notes of commands](commands.md).*

The first plan was to inspect each statement's parse tree for things that shards cannot do. That needs a rule for every way to spell a unique index, and it cannot see into `DO`. So shard 0 runs the statement, and the gateway compares the catalog before and after. One rule then covers `CREATE UNIQUE INDEX`, `ADD CONSTRAINT`, `ATTACH PARTITION` and distributing a table that has the index already. The price is that a refused statement has done its work on shard 0 before it is rolled back.

A `DO` block could take different paths on different shards, so each shard sums its schema by names. The first version compared whole sums and refused every block, since Sluice's own functions contain the shard's number. Comparing the change in the sum fixed that, and also tolerates an index left by an interrupted concurrent build.

## Plain tables on other shards

They exist there as empty shells. The alternative, creating a table elsewhere only when it is distributed, means replaying its definition and all that depends on it, which is a second `pg_dump`. The danger of shells is that a function on shard 3 finds one empty and says nothing. So each function's body is scanned for names, and it is kept away from shards where it would be wrong. The scan errs towards refusing.

## Distributing from an old snapshot

At REPEATABLE READ the snapshot can be older than the table lock, and copying from it would lose the rows committed in between. Options, by reasoning:

| Option | Why not |
| --- | --- |
| Detect newer rows and restart | Under steady writes it never finishes. |
| Copy through a second connection | It misses the transaction's own rows, and waits for its lock. |
| Force a rewrite by adding a volatile column | It is not allowed on a partition, and leaves a dropped column. |

Chosen: `SET ACCESS METHOD` to a second name for the heap and back. A rewrite reads the latest rows and stamps them with the running transaction's id. `TestDistributeFromAnOlderSnapshot` covers it.

## CREATEROLE

On PostgreSQL 15 a role with `CREATEROLE` can grant itself `pg_execute_server_program`, and event triggers do not fire for roles, so a function could do that unseen. The attribute is therefore kept in a table, and set in `pg_authid` only inside the transaction of a role statement, which runs no user code and is checked before it ends.

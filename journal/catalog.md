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

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Other statements

| Statement | Notes |
| --- | --- |
| `ADD COLUMN ... DEFAULT`, `ALTER COLUMN ... TYPE` | No trigger fires, and old rows get the transaction's time. On a reference table, shard 0's new values are copied to the others. A distributed table's rows are numbered one shard after another, from the sequences that the default names, which stay locked until the commit. There `USING` may draw from no sequence, and neither may read plain or distributed tables, or call `txid_current()` or its kin. A reference table that they read is locked against writes until the commit. |
| `CREATE TABLE AS`, `SELECT INTO` | Make a plain table, from any query. |
| `CREATE VIEW` | Over any tables. |
| `CREATE MATERIALIZED VIEW` | Over any tables. It lives on shard 0. |
| `REFRESH MATERIALIZED VIEW` | Deletes and inserts the rows, as the view's owner, with or without `CONCURRENTLY`. It holds up no readers, and older snapshots keep their rows. Without `CONCURRENTLY` it restarts readers that write. See materialized views. |
| `CREATE INDEX CONCURRENTLY` | Builds on shard 0 and then on the others at once, under a name that starts with `sluice_building_`. It then gets its own name on all shards in one transaction. After a failure, a dead gateway or a restore, the unfinished index is dropped everywhere within seconds, once no transaction uses its table. Builds on one table take turns, and `LIKE ... INCLUDING INDEXES` on it gets 40001 meanwhile. |
| `REINDEX CONCURRENTLY` | If it fails, the copies that it leaves are dropped likewise, even after a rebuild has made them valid. `LIKE ... INCLUDING INDEXES` leaves out those that only some shards have. |
| `DROP INDEX CONCURRENTLY` | Waits for the transactions that use the table, and changes nothing if it fails. One transaction then renames the index as an unfinished one, and the statement succeeds even if it is cancelled while it drops that. Until that is gone, a unique one still rejects duplicates. |
| `CREATE EXTENSION` | Trusted extensions, such as `pgcrypto`, `uuid-ossp`, `citext`, `hstore`, `pg_trgm` and `btree_gist`, and those that the operator allows. |
| `DO` | A block with DDL may also use system catalogs and plain tables, and `EXECUTE` strings that start with a DDL word. It may not use the rows of distributed tables or write reference tables. See blocks. A block without DDL is treated as a function without arguments. |
| `UNLOGGED` | Ignored, with a notice, since every failover would empty the table. |
| `TRUNCATE` | Counts as DDL. After one in stored code too, a transaction with an older snapshot gets 40001 if it reads the table. |
| `VACUUM`, `ANALYZE`, `REINDEX`, `CLUSTER`, `LOCK` | Run on every shard. Without a table they pass over the system catalogs silently. `VACUUM FULL`, `REINDEX` and `CLUSTER` end by waiting for any open DDL. |

Refused: temporary objects other than tables, `set_config` called directly by a constraint, policy or trigger condition, rules (once any table is distributed), `DETACH PARTITION CONCURRENTLY`, everything about databases but their settings, and everything about tablespaces, foreign servers, subscriptions, event triggers and `ALTER SYSTEM`.

#### Extensions

Install the extension's package on every shard node's machine, and start all of them with `--extension vector`, or `postgis` or another name. A node that lacks it does not start. Any role with `CREATE` on the database can then create and update it, though not in a `DO` block. Its script runs as the superuser, and so do its libraries, so allow only what you trust. Requirements that are not trusted need a flag of their own.

| Part of the extension | What Sluice does |
| --- | --- |
| An immutable compiled function, with its operators, types and indexes | Runs it on any shard. |
| Any other compiled function | Refuses its calls once a table is distributed, since it may use any shard's state. The extension is refused if an operator, cast or type needs one. PostGIS's aggregates, `ST_AsGeoJSON` and `ST_GeneratePoints` are known, and work. |
| A function in SQL or PL/pgSQL | Treats it like one of yours. |
| A table that the script fills, such as `spatial_ref_sys` | Makes it a reference table. |
| An event trigger | Refuses the extension. |
| A background worker, such as pg_cron's | Not supported: it would work on one shard, past Sluice. |

An approximate index such as `hnsw` is searched on each shard, so `hnsw.ef_search` counts for each.

#### Materialized views

A refresh holds up no DDL on other objects. If it is a transaction of its own, its backends can log in as the view's owner, so that no code gets the caller's rights. After `SET ROLE`, creating a view of distributed tables is refused if its code, or that of any index, constraint, type, operator or cast, may change a setting or leave a check to the commit. Create it `WITH NO DATA`, and refresh it by itself.

In these cases a view of plain and reference tables is refreshed as in PostgreSQL, which counts as DDL. A view of a distributed table is refused.

- Its query may change a setting, by `set_config`, `SET` or a function's `SET role` clause.
- The session is not logged in as the owner, and an SQL or PL/pgSQL function could run: one in the query, in an index or constraint of the view or its tables, or in any type, operator or cast. This applies only within a larger transaction, and to code that uses `session_user`.
- Its query reads the view itself, through a function.
- Its query cannot be taken apart, because a name in it would change its meaning.

#### Blocks with DDL

Shard 0 runs the block. If it used no rows, the other shards run it too. If it used plain tables, or gave them another schema, they repeat its DDL under the same settings, and its changes to role memberships. The statement commits only if all shards then have the same definitions, owners and rights.

| Refused | When |
| --- | --- |
| Several statements in one `EXECUTE`, DDL in an SQL or `SECURITY DEFINER` function, `REASSIGN OWNED`, distribution calls, `REINDEX` or `CLUSTER` of a distributed table, and a command that scans one and is undone by an exception | The DDL has to be repeated. |
| Catching an error that took a scan of a distributed table, such as that of `VALIDATE CONSTRAINT` | Always. |
| Rebuilding an index twice, by `REINDEX` or `CLUSTER`, with no other DDL between | The table is distributed, and the block also queries a table or calls a function of yours. |
| Calling a function in `USING` or a new column's default, after `EXECUTE` has made one that uses `CURRENT_TIMESTAMP` or its kin | The table has rows. |
| `CURRENT_TIMESTAMP` or its kin in `USING` or a new column's default. Use `now()`. | The table has rows, and the keyword is in a domain or function that the block itself has made, or in an `EXECUTE` string that also has a dollar quote, an `E''` escape or a `/* */` comment, or whose `ALTER` is not written in that body. A distributed table still takes a stable default, if the block computes nothing lasting from it. |
| Reading a sequence that has just numbered a new column, setting it to a value among the old rows' numbers, or drawing from it and then dropping it, calling `setval` or computing another sequence's start | The table is distributed and has rows. |

# Backups

## Problem

An unmodified `pg_dump`, pointed at a gateway, should give a backup that restores with its distribution into a cluster of any size. Its rows come from one snapshot because it uses one REPEATABLE READ transaction. The question was how placement gets into a file that `pg_dump` writes from PostgreSQL's catalogs alone. The options were weighed by reasoning.

| Option | Why not |
| --- | --- |
| A table of placements, dumped as data | It arrives after some tables' rows, which then load onto shard 0 and move. It must follow renames and drops. |
| `COMMENT ON` | Users and ORMs own the comments. |
| A dump command of our own | Users lose `pg_restore` and their scripts. |

## Decision

Placement is a row in `pg_seclabel`. PostgreSQL needs a loaded provider to *set* a label, but not to keep one, drop it with its object or list it. `pg_dump` writes each label right after its object and before any rows, and the gateway turns that statement into a distribution call. The label sits on the key's column, so it survives a rename.

Sluice's schema stays out of the dump because its objects are members of the extension `plpgsql`.

`TestWithReplicas/Dump` dumps two shards and restores into three.

## Without a superuser

That test had one role own everything. With an application's role as the owner, a restore needs three things that PostgreSQL leaves to a superuser.

| Need | Why it failed | Now |
| --- | --- | --- |
| `OWNER TO app` | The new owner needs `CREATE` on the schema, and a dump grants that last. | The schema's owner could grant and revoke it, so Sluice does, around that one statement. |
| `REFRESH MATERIALIZED VIEW` | Only the owner itself could fill a view from several shards. | The gateway takes the owner's role for the query. |
| Reading past forced row security | The manual said `--enable-row-security`, which dumps only the rows that policies show, with no error. | `sluice` may give another role `BYPASSRLS`. It cannot take it itself, so `FORCE` still binds it. |

A built-in backup role in `pg_read_all_data` was rejected: it could read the superuser's password hash.

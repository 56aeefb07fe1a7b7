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

An interleaved sequence's increment depends on the shard count, so its label holds the user's own step. Sluice's schema stays out of the dump because its objects are members of the extension `plpgsql`.

`TestWithReplicas/Dump` dumps two shards and restores into three.

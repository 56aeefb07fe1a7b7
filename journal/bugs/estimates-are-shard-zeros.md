# reltuples counted one shard

**Found by** a model sorting the known issues.

**How it showed.** `SELECT reltuples FROM pg_class`, the usual cheap count of a large table, gave 1,043 for 3,000 rows.

**Fix.** The planner replaces `reltuples`, `relpages` and `relallvisible` where a query names them beside `pg_class`, and the session supplies the shards' sums, as for `pg_stat_user_tables`.

| Other way | Fault |
| --- | --- |
| Write the sums into shard 0's `pg_class` | Its planner and autovacuum go by them, and the next `ANALYZE` undoes it. |
| A subquery in place of the table | It has no system columns and no primary key, so `GROUP BY c.oid` would fail. |

**Cost.** Such a query asks every shard. A shard that has never analyzed the table counts as empty.

**What stays shard 0's.** Those columns through `*`, a view or a function; an outer reference that is unqualified in a subquery with its own `FROM`, or under a `GROUP BY` without `oid`, where the sum would fail with 42803; `pg_stats`; and the `pg_stat_get_*` functions. A function runs on one shard. Common values and histograms of several samples cannot be merged into what one `ANALYZE` would give. A query that names `tableoid` is left alone, since that is `pg_dump`, and what it reads is restored on each shard.

**Test.** `estimates.sql` in `test/sql`.

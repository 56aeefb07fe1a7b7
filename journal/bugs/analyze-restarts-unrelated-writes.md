# ANALYZE or REFRESH of one table restarted writes to others

**Found by** a model trying to break [the fix for table locks](statement-misses-table-locks-holder.md), which caused it.

**How it showed.** `INSERT ... SELECT` across shards got 40001 after `ANALYZE` or `REFRESH MATERIALIZED VIEW` of something else, or `CREATE INDEX` on its target. Beside a refresh every 0.7 s, one of 2 s never got through.

**Cause.** Any lock that only PostgreSQL could report counted as one on every table, in every mode. That had been harmless while it only raised a floor. A write of several steps fails on it outright.

**Fix.** Only modes that keep writers out count. Shard 0 says which tables, since claims use its OIDs. And a holder counts only if it wrote rows on some shard, which the gateway says. What DDL itself rewrites is known by other means.

**Cost.** One more column in the query for a backend's locks. On other shards than 0, a migration of unknown reach that also writes rows still counts for every table.

**Test.** `TestWriteOfSeveralStepsGoesOnAfterMaintenance` in `test/transactions`.

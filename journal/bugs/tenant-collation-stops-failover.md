# One role's collation stopped a shard at its next failover

**Found by** a model testing rights.

**How it showed.** A role made a collation with `VERSION = '1'`, and had an index that could not be rebuilt. After the primary was killed, no member served.

**Cause.** The version looked like a change of libraries, so each new primary rebuilt the indexes that call users' functions, and gave up when one failed.

**Fix.** DDL records the library's real version, whatever the statement says. And a failed rebuild [no longer ends the term](upgrade-reindex-search-path.md). Ignoring users' collations would have missed a library that only they use.

**Cost.** `CREATE COLLATION` ignores `VERSION`, where PostgreSQL would store it and warn.

**Test.** `TestARoleCannotMakeTheNextPrimaryRebuild` in `test/failover`.

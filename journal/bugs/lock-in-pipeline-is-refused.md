# `LOCK` at the end of a pipeline got 25P01 on PostgreSQL 18

**Found by** a model testing SQL.

**How it showed.** `SET`, `LOCK` and one Sync failed. From 18 on, a pipeline is a block after its first statement.

**Cause.** `LOCK` counted as alone if nothing else had gone to a shard.

**Fix.** It asks whether the session is in a block, as other statements do.

**Cost.** None.

**Test.** `protocol.txt` in `test/session`, on PostgreSQL 18.

# Skip locked waits for moving row

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** `FOR KEY SHARE SKIP LOCKED` waits for a row that an open transaction is moving to another shard.

**Cause.** The row is updated and then deleted. PostgreSQL follows such a chain and waits, whatever the clause.

**Fix.** None has been built. The row would have to be locked `FOR UPDATE` before the update that moves it. It would then be skipped, as on a partitioned table, where a plain table returns it.

| Way | Why not |
| --- | --- |
| A hidden `BEFORE` trigger | PostgreSQL then locks each row of every update of the table first, whichever columns that sets. |
| Lock all rows whose key is assigned | ORMs assign every column, so their updates would keep foreign keys' checks waiting. |
| A locking subquery in `SET`, for a key that changes shards | It computes the key twice, needs the right to read the whole table, and misses upserts, `MERGE` and triggers. |

**Test.** `TestSkippingARowThatChangesShards` in `test/known` is expected to fail.

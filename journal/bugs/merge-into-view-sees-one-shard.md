# MERGE into a view saw one shard

Found by a model testing writes across shards.

**How it showed.** `MERGE INTO view ... WHEN NOT MATCHED THEN INSERT`, with an `INSTEAD OF INSERT` trigger, inserted again all rows but those of shard 0.

**Cause.** A write that only inserts into such a view was taken not to read it. A `MERGE` does.

**Fix.** It is refused like other writes through that view. `INSERT ... WHERE NOT EXISTS` does the same.

**Cost.** None.

**Test.** `TestMergeSearchesAllOfAView`, from PostgreSQL 17 on.

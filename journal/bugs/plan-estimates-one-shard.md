# The top estimate of a plan was one shard's

**How it showed.** Applications show the top row estimate of `EXPLAIN` as a cheap count. On four shards it was 5,006 for 20,000 rows.

**Cause.** Only the first shard was asked for its plan.

**Fix.** Where the shards' rows together are the result, each shard is asked. The top node gets the sum, less `OFFSET` and at most `LIMIT`. Multiplying by the number of shards would be wrong for a large tenant, and after a split. A node above the plan, like PostgreSQL's `Gather`, would have changed the layout that tools read.

**Left as it was.** Groups and distinct values do not add up, so a step that the gateway combines still shows one shard's estimate. Under `ANALYZE` the estimate stays beside the same shard's actual rows.

**Test.** `TestExplainEstimatesTheRowsOfAllShards`.

# An ungrouped DISTINCT aggregate was repartitioned again and again

A model that examined a failure in CI found such queries over 1 MB crawling, or getting 53400. The step that should finish the query split its aggregates anew, which for `DISTINCT` gives back the same rows.

That model proposed the fix: this step no longer does so, and one backend finishes the aggregate, without the other shards' help. The test is `TestDistinctAggregatesMoveTheirRowsOnce`.

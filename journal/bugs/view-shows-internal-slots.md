# A view of `pg_replication_slots` showed shard 0's own slots

**Found by** a model reviewing the feed.

**How it showed.** It listed the members' slots, and none of the feed's. So did a function.

**Cause.** The gateway replaced that name only in statements.

**Fix.** In the clients' database, PostgreSQL's own view shows the feed's slots to all but the superuser. Nodes tend theirs from another database.

**A sibling.** `pg_stat_replication` listed no consumer. It now shows those that stream, in the same way.

**Cost.** A row on shard 0 for each stream.

**Tests.** `TestViewsAndFunctionsShowTheFeedsSlots` and `TestStreamingConsumersAreListed` in `test/feed`.

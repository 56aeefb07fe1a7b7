# A refused DELETE panicked its session

**Found by** a model testing keys across shards.

**How it showed.** A parent had a child that cascades, with a deferred trigger that calls, and another child that forbids the deletion. The client lost its connection, where PostgreSQL gives 23503.

**Cause.** A cascade that may call spares the shards which have left no notes. That gave an empty list of shards, which was not nil, and so replaced the list from which the error later takes a shard to print its key. The first guess, that a shard had given no answer, was wrong.

**Fix.** An empty list counts as none.

A session's panic is recovered, and no test looked for one. Now each test cluster and `sluice verify` read the nodes' logs at their end, and fail on any panic, recovered or not. Those inside etcd are left out, since that is how it refuses a damaged disk.

**Tests.** `crossing_refused.sql`, `TestPanicsAreFoundInALog`.

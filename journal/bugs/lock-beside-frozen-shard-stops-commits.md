# Lock beside frozen shard stops commits

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** If a shard freezes between a transaction's first `LOCK` and its first query, the other shards commit nothing until the failover, or for 4 s.

**Cause.** That query holds commits back on every shard until all have answered.

**Fix.** None yet. The proposal: give the anchor up once a shard is silent.

**Test.** `TestAFirstQueryAfterALockBesideAFrozenShard` in `test/known` is expected to fail.

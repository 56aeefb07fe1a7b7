# A LOCK beside a frozen shard stopped all commits

**Found by** a model following up a reading of the code.

**How it showed.** A shard froze between a transaction's first `LOCK` and its first query. The other shards then committed nothing until the failover, or for 4 s.

**Cause.** That query holds commits back on every shard until all have answered, and the oracle too. A `READ COMMITTED` write across shards did the same to its own tables, for a second.

**Fix.** After 0.2 s the gateway tells the shards that have answered to let commits through. Once the last has answered it starts another round, with twice the patience. The fourth round does not give way, so plain slowness cannot starve a statement. Giving the snapshot up was proposed, but that would have been a 40001. Asking all shards first, without a hold, would have cost each such statement a round trip, and left a gap.

**Cost.** Nothing unless an answer takes over 0.2 s, and then two round trips.

**Test.** `TestSoundShardsHoldNoCommitsBackForASilentOne` and `TestAStatementGivesWayToASlowOracleOnlySoOften` in `internal/gateway/txn/attempt`. They replace a test on a cluster that measured the stall's length.

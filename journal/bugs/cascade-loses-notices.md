# A reference table's cascade lost notices

Found by a model that tried what the manual admits.

**How it showed.** The client got 3 of 8 notices of a distributed child's trigger.

**Cause.** Only shard 0's messages were passed on, since the copies repeat each other.

**Fix.** If the write reaches a distributed table with code, the other shards' notices follow. Where the reference table has code too, those that equal one of shard 0's count as repeats.

**Tests.** `TestACascadeFromAReferenceTableGivesEachNoticeOnce`.

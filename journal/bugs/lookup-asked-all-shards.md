# A lookup by a global key mostly asked all shards

**Effect.** It read the entry, and then ran on every shard, unless the row lay on the one that the session had last used. The answers were right. On four shards it cost 4.3 times a read by shard key. None of it was released.

**Cause.** The list of a statement's other keys was empty, and was compared with nil. An empty route means "any shard". The test had just inserted its row, so that was the row's.

**Found** by printing each request of a bulk insert. Two rounds of profiling had shown only a flat profile.

**Now.** `TestALookupAsksTwoShards` uses another shard first.

# An accepted loss on shard 0 set the sequences back

**Found by** a model that tested the tools for keeping data.

**How it showed.** After `accept-loss`, `nextval` gave values that rows on other shards had. The manual told the operator to run `setval` before clients wrote, but they could write at once.

**Cause.** Sequences live on shard 0, and went back with it.

**Fix.** The gateway that [mends the cluster](accepted-loss-leaves-cluster-broken.md) has each other shard find the last stored value of each sequence, as the tables' owners, and moves the sequences past those. That takes in serial and identity columns, defaults of columns or domains that are a plain `nextval`, and columns that refer to one of those, so that no new parent adopts a lost one's children. Until that has committed, shard 0 gives 40001 to whatever may draw.

Skipping a fixed number of values would need no scan, but nothing says how many were lost. Defaults that compute something from the value cannot be turned back into it, so they are left to the operator.

**Cost.** After such a loss, draws wait for all shards to serve, and for a scan of each numbered column that has no index. Otherwise each job reads one flag.

**The rest of it**, from a model's reading: the scan saw no row of a transaction that was still open or prepared. It now first locks each numbered table against writers, and each sequence's copy that anyone has drawn from. No new draw can succeed meanwhile, so those are all who hold a value. Ending such transactions would be quicker, but a prepared one cannot be ended. The wait gives up each second, since the table's other writers queue behind it. Shard 0 now serves nobody [until all is mended](../mending.md).

**A regression**, found by a model that tested the operator's tools: a sequence that had been restarted and not drawn from has no last value, which counted as behind, so it was set *back* to another shard's largest. It is now compared by its next value. Shard 0's own rows count too, since it may have lost the `setval` that followed their load.

**Tests.** `TestSequencesPassTheStoredValuesAfterAnAcceptedLoss` and `TestSequencesPassTheValuesOfAnOpenTransaction`.

# A transaction's temporary table "did not exist" during shard 0's failover

**Found by** a model's recorded load under faults.

**How it showed.** With shard 0's primary dead, a statement on the transaction's own temporary table got 42P01, which no loop retries.

**Cause.** Another shard describes statements while shard 0 is away, and only shard 0 has temporary tables.

**Fix.** A transaction that has any asks shard 0, and so is restarted. That costs nothing, since it has lost its work there anyway.

**Test.** `TestTemporaryTableIsLostWithShardZerosPrimary` in `test/failover`. Its first form had one shard, and passed without the fix.

# A busy shard restarted strangers

**Found by** a model following up a reading of the code.

**How it showed.** With no fault, 4% of interactive transfers got 40001 beside one shard whose processors others had saturated.

**Cause.** The [bulkhead](../bulkhead.md) rolls back whoever waits for a straggler and keeps a scarce backend. It treated a shard that is slow for its load as one that is faulty.

**Fix.** Answers already tell whether their shard lacks processors. While a slow shard says so, a transaction makes way only if it can be retried silently, with time to spare. Sparing transactions at every slow shard was proposed. That would have undone what the bulkhead gains beside a primary that keeps pausing, or a bad link.

**Cost.** Those that wait for the busy shard keep their backends elsewhere, so new transactions there are delayed or refused, as under any overload.

**Test.** `TestOnlyATransactionThatCanBeRetriedMakesWayForLoad` in `internal/gateway/txn`, and `TestOnlyASlowShardThatLacksProcessorsIsOverloaded` in `internal/gateway/straggler`.

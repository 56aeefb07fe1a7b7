# A split beside a concurrent build stranded its shard

A model testing the operator's tools found a new shard that gave 40001 for good. `fillKey` kept a catalog which said that its transaction had the schema's lock, so the last step took none, and missed the split.

It now keeps the committed catalog, so a split waits for that step. DDL also restarts if shard 0 counts other shards than it does. The test is `TestASplitAtTheEndOfAGlobalKeysBuild`; its first version waited for the split, and so hung on the fixed code.

The upgrade mends a shard that 0.4.0 has stranded. Such a shard is behind in its version, and still has the key's trigger for filling. We expected to publish its scaffold, but the reaper has dropped that by then, so `sluice.catch_up` builds the index anew. It was tried once after the real race on 0.4.0, and `TestAnUpgradeMendsAShardThatMissedAKeysIndex` makes the state by hand. `sluice status` still does not compare the shards' versions.

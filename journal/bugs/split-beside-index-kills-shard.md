# A split beside a concurrent build stranded its shard

A model testing the operator's tools found a new shard that gave 40001 for good. `fillKey` kept a catalog which said that its transaction had the schema's lock, so the last step took none, and missed the split.

It now keeps the committed catalog, so a split waits for that step. DDL also restarts if shard 0 counts other shards than it does. A shard that is already stranded is not mended. The test is `TestASplitAtTheEndOfAGlobalKeysBuild`; its first version waited for the split, and so hung on the fixed code.

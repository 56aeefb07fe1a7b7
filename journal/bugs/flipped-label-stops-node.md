# A flipped bit in a label kept its node down

**Found by** a model that tested the core under disk faults.

**How it showed.** `"format":1` became `"format":0` in a meta node's `sluice.json`. It never started, and after a stop neither did the cluster.

**Cause.** Only a label that did not parse counted as damaged.

**Fix.** The label has a checksum, and so have its two siblings: a member's `member.json`, where a flipped incarnation passed for the meta nodes' loss, and a meta node's list of nodes. An earlier release's label gets one at its first start.

**Cost.** One more synced write at each start.

**Tests.** `TestNoFlippedBitInALabelStopsItsNode` flips every bit.

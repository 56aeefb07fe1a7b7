# After the meta nodes' loss, a commit in doubt tore reads

**Found by** a model that tested the tools for keeping data.

**How it showed.** After `accept-loss meta`, readers saw half of a transfer, and no later commit on that shard.

**Cause.** The new ticks leapt only over the watermark and the feed's head, which are zero in a young cluster. The participant committed at its home's old tick, and its clock followed.

**Fix.** A primary whose record knows of no earlier term also leaps over the ticks of its outcomes and packs. A home answers only after that, so the tick that a participant learns lies in the past. No mark in the directory is needed, which a new copy would have lacked.

**Cost.** One scan of the outcomes after such a loss. A failover does not pay it.

**Tests.** `TestOldClusterTakesWritesAfterTheMetaNodesLoss`, "outcome".

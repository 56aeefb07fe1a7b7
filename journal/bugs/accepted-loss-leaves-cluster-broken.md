# An accepted loss left a dead shard, branches in doubt and slots that skipped

**Found by** a model that tested the tools for keeping data.

**How it showed.** If the lost commits had any DDL, that shard gave 40001 for good. If the member had been away for longer than the retention, its prepared transactions never ended. After a loss on shard 0, a consumer silently missed new commits.

**Cause.** The command ended only the election's wait. But each shard counts the schema's versions itself, homes purge by a watermark that the shard has lost, and the feed's log goes back with shard 0.

**Fix.** The loss is counted in the shard's record before the election goes on.

- A gateway that sees it gives all shards one version and shard 0's descriptions, in one transaction, names the objects that differ, and gives up the slots. Shard 0 gives them up itself, before it serves. Doing this in the command was the first plan. But the shard serves only once a standby has its copy, which can take hours, and an interrupted command could not be run again.
- Such a shard marks its questions, and a home that has purged the outcome answers "aborted" and logs the id. By the watermarks' rule that answer would be safe for every participant. It is kept to these, so that a fault in that rule would stall a commit and not tear it.

Objects that differed were at first only named. [Making them alike](../mending.md) and [sequences](accepted-loss-sets-sequences-back.md) came later.

**Cost.** All slots are lost, whichever shard had the loss.

**Tests.** `TestClusterIsWholeAfterAnAcceptedLoss` and `TestAcceptedMemberEndsABranchWhoseOutcomeHasExpired`.

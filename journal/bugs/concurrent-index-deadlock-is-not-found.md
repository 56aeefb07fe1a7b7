# A concurrent build, an ALTER TABLE and a reader waited for ever

Found by a model testing isolation.

## How it showed

A transaction had a snapshot. `CREATE INDEX CONCURRENTLY` waited for it, `ALTER TABLE` for the build, and the transaction's next read for `ALTER TABLE`. All of the table's users then hung.

## Cause

On a shard that the transaction has not reached yet, a holder keeps its snapshot. The build waited for that holder, which is no branch, so neither PostgreSQL nor the probes saw a cycle.

## Fix

A wait for a holder counts as a wait for the branches on that shard whose snapshots keep it. The probes then find the cycle, and one of the three restarts. PostgreSQL would reorder its lock queue instead.

The first try looked only at branches that had imported a snapshot, and changed nothing. I blamed parking, and was wrong. What waited was the read's description, which uses no snapshot. Such a request now names the snapshot that its transaction keeps. Counting all branches would have been simpler, but a reader that merely queues behind the `ALTER TABLE` would then close a cycle that is none.

## Cost

The one that restarts may be the transaction, with 40001.

## A second form

That fix left a cycle unseen if the old transaction waits on another shard, and has no branch on the one where the build waits. A model suspected this from reading, and a test then hung until its timeout: the reader waited on shard 1 for a row, whose holder's `ALTER TABLE` waited on shard 0 for the build.

The build's node cannot know who keeps its holder, since the oracle tells it only the oldest snapshot's tick. So the knowledge travels the other way. Each probe now carries the oldest snapshot of the waiters that it has passed. If it reaches a build that waits for that snapshot, there is a cycle, and the build restarts. It does so even if it is the oldest in the cycle, because the node has no stream to any other. A time limit on the build's wait was the alternative, and would have failed builds that merely wait for a long report.

## Test

`TestADeadlockThroughABuildsWaitForSnapshotsEnds` and `TestADeadlockThroughABuildsWaitAndAnotherShardEnds` in `test/schema`.

# One meta node's hung disk hid every failover from its gateways

Found by a model testing elections under disk faults.

**How it showed.** One meta node's disk was frozen, and a primary killed. The shard elected in a second. A gateway that watched that meta node answered 40001 for as long as the disk hung, and `status` called everything healthy.

**Cause.** etcd's Raft loop blocks in its write, and so keeps its last belief that there is a leader. The node answered each watch with "no news", and a watcher leaves a node only after an error.

**Fix.** Each meta node makes a linearizable read four times a second, which returns only once it has applied all earlier changes. With none completed for 1.25 s it refuses watches, and is not ready. Other calls needed no change: they read or write through etcd, and callers ask the next node after 250 ms.

The proof does not count toward etcd's own "in quorum". If it did, a slow disk under all three would make them leave and rejoin.

A later reading asked whether a shard node's watch could still go stale, and stall a prepared transaction. No way was found: shard nodes use the same client, and a meta node that is cut off fails the same proof.

**Cost.** Four reads a second on each meta node. While all three take over a second for a read, watchers get their news late.

**Test.** `TestWatcherLeavesANodeWhoseDiskHangs` in `internal/meta/topology`, on a store that hangs as etcd does.

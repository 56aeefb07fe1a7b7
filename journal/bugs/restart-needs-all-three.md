# Two of three do not serve if one of them has restarted

**For meta nodes this is a [stated limit](../../docs/operations.md#when-meta-nodes-fail).** A shard's members now [keep a floor](../floor.md) in memory that outlives their process, and wait for the third only after a reboot.

**How it shows.** Two meta nodes are killed and one returns: nothing is served until the third does. The same held for a shard whose primary was dead, or had a hung disk, while a standby had restarted and not yet caught up.

**Cause.** The two that are there cannot tell this from another history. In that one, the survivor lagged, the other two acknowledged a write, and the one that returned has an older disk. Serving would lose the write (`TestOldDiskDoesNotCount`, `TestOldDiskAndLaggingNodeFormNoQuorum`). So no fix keeps the promise about an outdated disk, unless something other than that disk remembers the write.

Two narrower cases could be told apart. Neither was built, since a mistake there gives two leaders.

| Case | Considered | The trouble |
| --- | --- | --- |
| One meta node has long been down when a second restarts | Remove a long absent voter, so that the survivor is known to hold every write and may found anew | A paused node that returns could not vote at once. And a founding by two would race with one by all three. |
| The primary's disk hangs, and its node lives | Let it report what it has acknowledged, from memory | A new kind of vote in the election. While the other standby is down, it would gain nothing: no commit could reach two disks. |

A floor for meta nodes is possible without a hook in etcd, and was not built. The store would answer a write, or a read that shows it, only once two nodes have noted its Raft position in their machines' memory. Two nodes that have both kept their records could then found from a log that reaches both. But any two pairs share a node, so founding would need a ballot of its own, and each write a further round trip. A mistake in that ballot would give two oracles, and no simulation covers etcd's founding. Waiting costs time only while two of the three have failed, and an operator can end it with an empty third node. So we chose to wait.

**Tests.** `TestOneOfTwoNodesThatWereDownReturns` in `test/meta`, and `TestShardWithOneMemberDownAndOneRestarted` in `test/failover`.

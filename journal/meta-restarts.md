# Restarting etcd on a disk that may be old

Sluice promises to survive one lost or outdated disk among the three meta nodes. Raft assumes that no disk ever goes back. An outdated member and a lagging one form a quorum that lacks acknowledged writes, and here those writes are shard terms and the oracle's ceiling. A node cannot tell that its own disk is outdated, so every restart has to be treated as if it were.

## With a quorum left

The node is removed and added again with an empty log. That takes about 50 ms, since the state is small.

## With no quorum left

All three nodes must take part, since any two may be the outdated and the lagging one. Two ways were considered.

**Restart the newest log together with one other member.** Set aside by reasoning. If a crash falls between a member's removal and its return, the cluster has two voters. If one of those then has an empty disk, no quorum can ever form again.

**Have the newest log found a cluster alone, and the others join it.** Chosen. It has no such corner, and a first start is the same path with three empty logs. It needed three precautions:

- etcd's `ForceNewCluster` drops entries beyond the commit index, which is synced lazily, so it can drop acknowledged writes. The founder first marks its whole log as committed. This came from reading etcd's source, not from a failure.
- The store refuses requests while only the founder votes.
- A joining node keeps its old log until it has caught up, so that a second copy exists throughout.

## What went wrong on the way

- **Adding newcomers as voters**, to save the promotion step, made every cold start take 7 s. A founder with a second voter that has not started has no quorum, and the newcomer's start-up asks it for a linearizable read. With learners the meta nodes serve in 0.7 s.
- **Waiting for etcd's ready signal** cost 6 s in many joins. The signal needs a proposal from the newcomer, which is repeated only after a timeout. A linearizable read proves the same and has no such wait.
- **A learner never notices that its leader is gone.** It went on reporting a quorum, and the other two nodes waited for ever. Random faults found this on the eighth fault of one seed.

## Checks

`test/meta` takes ticks and raises a term without pause, while it kills nodes, empties and rolls back disks, and kills nodes again in the middle of joining or founding. Six runs of 100 random faults checked 339,000 ticks and 67,000 writes, and none went back or was lost. In the last three, all nodes were healthy again 0.7 s after their restart at the median, and 4.5 s at worst. With the oldest log made to found, the test fails at once. Power loss and partitions are not part of it.

## Streams that stay stalled after a partition

After a cut of 30 s between two meta nodes had healed, the death of the third stopped the cluster for 20 s, and for 96 s after a cut of 110 s. `status` showed all as healthy, since our own links had long recovered. etcd 3.7.4 sets its stream timeouts on `Transport.Dial`, which Go ignores beside `DialContext`, so its streams waited out TCP's backoff.

A timeout on the listener alone would not do: the side that dials only reads, and never learns that the other has given up. Restarting the member when a peer answers on our link but not on etcd's needs a signal that etcd does not export. So once a second the node finds etcd's sockets among its descriptors, by port, and sets keepalives and a 3 s `TCP_USER_TIMEOUT` on them. With the same cut of 30 s, the outage was 1 s.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### When meta nodes fail

Every snapshot across shards and every commit needs a tick from the **oracle**, which is one of the meta nodes. While there is none, those transactions wait. Reads of one shard go on, after one pause of about 20 ms. While there is one they wait for it too, beside their shard, so keep the meta nodes as near to the gateways as the standbys are to their primaries.

| Fault | Effect |
| --- | --- |
| another meta node than the oracle is lost | Statements under way can wait 5 ms longer. |
| a meta node's disk hangs | It is unhealthy, and the nodes that watch it turn to another within about 3 s. |
| a meta node runs out of descriptors | It goes on when it has some again. If etcd could not wait for that, the node runs its program anew, in the same process. So does any node that lacks them as it starts. |
| a meta node's disk is full | It runs its program anew, in the same process, until there is space. Meanwhile it counts as down. |
| the oracle is stopped with SIGTERM | Ticks pause for 24 ms at the median, and 749 ms at worst, of 59. |
| the oracle dies or freezes | Ticks pause for 0.69 s at the median, and 0.95 s at worst, of 92. |
| one meta node's files are damaged | It takes the state from the others. It checks its log when it starts, and its database also every 5 s, with each read, and before another node copies it. |
| two meta nodes are down at once | The cluster stops until **all three** are running. |

The pauses are from `go test ./test/meta -v -run Random -faults 100` with `-seed` 31 to 33, on loopback, on a shared and overloaded 32-core machine.

Two are not enough after a double failure because a node cannot tell whether its own disk is outdated, and one outdated disk with one lagging node would lose writes. If the third machine is gone for good, start a meta node with an empty directory elsewhere, and restart the other two with the new list in `meta`. First make sure that the old one cannot come back. The cluster survives this if both remaining disks are current.

Never restore or empty the disks of two meta nodes at once. Only they have the terms, the ticks and the splits. Shard nodes that find themselves forgotten wait.

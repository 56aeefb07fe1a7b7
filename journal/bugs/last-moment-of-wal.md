# WAL that was lost in a member's last moment left no trace

Two earlier fixes admitted it, and a model fixing storage showed both forms on a cluster.

**How it showed.**

- Only one standby had a commit. The primary died, that standby's PostgreSQL crashed, and its disk lost exactly the WAL that came after its node last heard from the primary. The two standbys elected without the commit.
- A primary died within half a second of a commit that it never sent, after PostgreSQL had written the commit log. Its disk lost exactly the WAL from that commit on. When it led again, it showed the commit.

**Cause.** A node learned how far its PostgreSQL had flushed only afterwards. And the commit log's pages carry no position that could be compared with the WAL's end.

**Fix.**

- A standby's flush counts only once its node knows of it. The primary sends each acknowledged position to that node, which notes it and sends it back (`replicate.Witness`). The node stops answering before it fences, so its report reaches all that was counted, or it does not count. A node that restarts has forgotten, but does not count until it has caught up.
- A former primary reads its WAL from the last checkpoint on (`postgres/commits.go`). The last list of running transactions there tells which could still have committed. If the commit log calls one of them committed and the WAL does not, the member is damaged.

Hints were thought to be part of the second form, and are not. A page that is written after a checkpoint has an image in the WAL since then. If that has lasted, replay restores it, without the hint. If not, the page's position is beyond the log's end, which was already checked.

Since then [a relay](../relay.md) has replaced that echo, and a [floor](../floor.md) outlives the node.

**Cost.** A round trip between two nodes for each flush of a standby, after that flush. A standby whose node is paused no longer carries commits. A former primary reads its recent WAL once more before it reports. The link's version rises.

At first this [left out](unlisted-subtransactions.md) very long commit records and some subtransactions.

| Considered | Why not |
| --- | --- |
| Tell the standby's node what is being sent, beside the WAL, as in the round that confirms the term | That needs no further round trip. But the node then knows only a bound, and would distrust a sound standby that crashes with WAL on its way. Two members must serve then (`TestStandbysWhosePostgreSQLCrashesWithThePrimaryElect`). |
| Trust no standby whose PostgreSQL has crashed | The same, always. |
| Pass the stream through the standby's node | It adds a process to the path of every byte. |
| Ask the recovered server which transactions are running | It leaves out those that the commit log calls committed. |
| Clear the doubtful bits before replay | A backend is listed as running for a moment after its commit. Clearing its bit would lose that commit, where a wrong alarm costs a copy. |
| Have each former primary take a new copy | Every crash would cost one. |

**Tests.** `TestStandbyLosesTheWALOfItsLastMoment` and `TestPrimaryLosesTheWALOfItsLastMoment` in `test/failover`, and `TestFormerPrimaryWhoseCommitLogIsAheadOfItsLogIsDamaged` in `internal/shard/postgres`.

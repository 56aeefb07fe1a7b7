# WAL that is lost in a member's last moment leaves no trace

**This bug is open.** Two earlier fixes admitted it, and a model fixing storage showed both forms on a cluster.

**How it shows.**

- Only one standby has a commit. The primary dies, that standby's PostgreSQL crashes, and its disk loses exactly the WAL that came after its node last heard from the primary: 100 ms, or as long as a pause of under 1.5 s or a cut between the nodes. The two standbys elect without the commit.
- A primary dies within half a second of a commit that it never sent, after PostgreSQL has written the commit log or a hinted row. Its disk loses exactly the WAL from that commit on. When it leads again, it shows the commit.

**Cause.** A node learns how far its PostgreSQL has flushed only afterwards. After the crash, the disk and all that the node knows are the same as if that WAL had never come.

| Considered | Why not |
| --- | --- |
| Trust no standby whose PostgreSQL has crashed | Sound standbys that crash with their primary would elect nobody, against the promise that two members serve (`TestStandbysWhosePostgreSQLCrashesWithThePrimaryElect`). |
| Ask the primary after the crash | It is dead in the only case that matters. |
| Pass the stream through the standby's node | That closes the first form. It adds a process to every commit's path, and was not built. |
| Count a standby's flush only once its node has been told of it | That closes the first form too, with no process in the stream. It adds a round trip to each group of commits, and has not been tried. |
| Read the receiver's position from the dead server's shared memory | That needs System V memory and an undocumented layout. |
| Have each former primary take a new copy | Every crash would cost one. |

**Tests.** `TestStandbyLosesTheWALOfItsLastMoment` and `TestPrimaryLosesTheWALOfItsLastMoment` in `test/failover`.

# A false verdict after a loss of power lost the last commits

**Found by** reasoning from [the last fix](verdict-hides-old-disk.md). Its test then lost a row.

**Cause.** A rebooted primary does not know which of its last commits it has acknowledged. If it was called damaged, the others elected without it, though one of their disks might be a little old.

**No rule of the election can mend that.** Take a run in which the primary flushed a commit and never sent it, and one in which a standby had it and its disk went back. All three disks are the same in both. Electing loses the commit in the second. Waiting stops the shard in the first, which is just a loss of power under load and one damaged disk, and the contract says that the shard then serves.

**Fix.** Keep the commit in both. The damaged member names the last commit in its WAL. Unless both others are trusted, they fetch up to there, as they do from a former primary that is still reading its files, and then elect. If neither can, the shard waits.

That had been rejected, since those records might stem from bad pages. The page guard and the checks in handlers have since closed that way. A member offers nothing if it has no guard, has refused one of its own records, or lacks a file. Nor does it if it was judged before the reboot, and so knew what it had acknowledged. It notes those cases on its disk.

| Considered | Why not |
| --- | --- |
| Always wait | See above. |
| Sync a mark before each answer | A second flush in the path of every commit. |
| Fetch from a damaged member whenever it is ahead | A member that lacks WAL which is known to have been shared has a second bad disk, and the operator should know. |

**Cost.** Only such an election: one reading of the WAL since the member's mark, and one fetch. A standby whose own WAL has a torn end cannot fetch, so if both have one, the shard now waits where it did not.

**Tests.** `TestFalseVerdictOnAPrimaryThatLosesPowerAsItCommits`, and `TestDamagedPrimaryWithUnsentWALStopsNoElectionAfterAReboot` for the other run.

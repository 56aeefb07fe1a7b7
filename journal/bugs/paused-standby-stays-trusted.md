# A standby whose node had been paused counted with a cut WAL

Found by a model reading the fix of [short-wal-stays-trusted](short-wal-stays-trusted.md).

**How it showed.** In a test, a standby's node was paused while its PostgreSQL went on acknowledging commits that the other standby lacked. The primary died, that PostgreSQL crashed, and its newest segment was lost. The two standbys elected without those commits.

**Cause.** A standby whose PostgreSQL cannot be asked goes by its primary's last word. That was taken to be at most 100 ms old, and was as old as the pause.

**Fix.** A node that finds it has been stalled for 1.5 s asks its primary again. Until it has the answer, a crash of its PostgreSQL ends its trust.

**What is left.** The word can still be 100 ms old, or as old as a shorter stall, or as a cut of the nodes' link alone. Damage counts then only if it leaves no trace, spares all earlier records, and comes with a crash of that PostgreSQL and the loss of the primary. A disk cannot well do that to WAL so recent: the node lives, so the kernel still has those pages. An exact bound would need the stream to pass through the standby's node, and was not built ([last-moment-of-wal](last-moment-of-wal.md)).

**Cost.** After a pause, a standby whose PostgreSQL and primary both die before it has asked does not count, and the shard waits for its third member.

**Test.** `TestStandbyWhoseNodeMissedItsAcknowledgementsDoesNotCount` in `test/failover`.

# A member that restarted on damaged WAL still counted in an election

Found by a model testing commits under disk faults.

**How it showed.** Commits were on the primary and one standby. A bit flipped in that standby's WAL, its PostgreSQL was killed, and the primary died. The two standbys elected, and the old primary later gave up its sound copy. 10 of 100 rows were left. A former primary behaved the same.

**Cause.** Replay takes a bad record for the end of the log. A member stayed trusted if it reached the position at which it had first caught up, which can be hours old.

**Fix.** Each fence now compares its position with an upper bound on what the member has acknowledged (`postgres/owed.go`).

| The member was | The bound | If replay ends before it |
| --- | --- | --- |
| The primary | How far its stream knew the log to be flushed | It is damaged: its files may be ahead of its log. |
| A standby whose PostgreSQL still runs, or is stopped by its node | `pg_last_wal_receive_lsn()` | It does not count until it has caught up again. |
| A standby whose PostgreSQL crashed | None is known | The same, always. |

A bound may lie within a record, at a page's end. The verifying reader tells an unfinished record from a bad one there.

The first plan was that any restart of PostgreSQL ends trust. Reading the existing tests ruled that out: every handover restarts the old primary's, and a fence restarts a standby whose receiver is frozen, so a switch with one member down, or blocked replication, would have needed all three. An existing test then caught a case that the second plan had missed: with both standbys frozen whole and the primary killed, nobody was elected. The node now wakes a frozen postmaster to ask it, before it ends it.

**What is left.** A standby that takes no login cannot be asked what it flushed. It is held only to where its replay stood before its restart, so damage in the moment between its flush and its replay would go unseen there. If it also has to be stopped at once, as with a frozen receiver, it does not count. And a primary whose node restarts too has forgotten its bound. It does not count until it has caught up, as before.

**Cost.** If a standby's PostgreSQL crashes and the primary fails before that has caught up again, the election needs all three members.

**Tests.** `TestMemberWhoseReplayFallsShortDoesNotCount` in `test/failover`, for both roles. The election's simulation now cuts logs under a living node, and finds the old rule as a planted bug within 50 schedules.

# A member that restarted on damaged WAL still counted in an election

Found by a model testing commits under disk faults.

**How it showed.** Commits were on the primary and one standby. A bit flipped in that standby's WAL, its PostgreSQL was killed, and the primary died. The two standbys elected, and the old primary later gave up its sound copy. 10 of 100 rows were left. A former primary behaved the same.

**Cause.** Replay takes a bad record for the end of the log. A member stayed trusted if it reached the position at which it had first caught up, which can be hours old.

**Fix.** Each fence now compares its position with an upper bound on what the member has acknowledged (`postgres/owed.go`).

| The member was | The bound | If replay ends before it |
| --- | --- | --- |
| The primary | How far its stream knew the log to be flushed | It is damaged: its files may be ahead of its log. |
| A standby whose PostgreSQL still answers | `pg_last_wal_receive_lsn()` | It does not count until it has caught up again. |
| Any other standby | What its primary last said that it had flushed | The same. Also if the WAL shows any trace of a whole record after replay's end. |

A bound may lie within a record, at a page's end. The verifying reader tells an unfinished record from a bad one there.

**Wrong turns.** The first plan was that any restart of PostgreSQL ends trust. But every handover restarts the old primary's, so a switch with one member down would have stopped the shard. The second kept that rule for a standby that could not be asked, and was in the main line for a quarter of an hour. It is airtight, and breaks the promise that two sound members serve: an existing test froze both standbys and killed the primary, and nobody was elected. Waking the postmaster to ask it mended that test, and then another met a standby that takes no logins. `sluice verify` kills both receivers with the primary, too. Hence the third row. Passing the stream through the standby's node would give an exact bound, at the price of a further hop in every commit.

**A sibling**, found by a test that was written for a suspicion. A primary was killed with a flipped bit, and with WAL after it that no standby had. It came back standing before the fork, and followed. The new primary's copy mended the bad record, and replay ran on through the old tail, beyond the fork: the member called itself caught up, on a timeline that it could never leave. Its files may hold changes from that tail as well. So now a standby with traces behind its end discards them before it follows. A former primary with such traces, or that stands before the fork, takes a new copy (`postgres/tail.go`). For a primary only later pages count as traces: it writes its last page while backends are still filling that in any order, so a hole there is ordinary.

**What was left.** That word could be 100 ms old, until [a later fix](last-moment-of-wal.md). And a primary whose node restarts too has forgotten its bound. It does not count until it has caught up, as before, but if only WAL that no standby has is damaged, it can win an election of all three with files that are ahead of its log. A tester then showed that, and it is [fixed](pages-ahead-of-cut-wal.md).

**Tests.** `TestMemberWhoseReplayFallsShortDoesNotCount` in `test/failover`, for both roles, `TestFormerPrimaryWhoseWALWasCutCopiesAnew`, and `TestStandbysWhosePostgreSQLCrashesWithThePrimaryElect`. `TestGoesOnTellsDamageFromTheEnd` in `internal/wal`. The election's simulation now cuts logs under a living node, and finds the old rule as a planted bug within 50 schedules.

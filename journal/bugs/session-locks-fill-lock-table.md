# Sessions' advisory locks filled the lock table

**Found by** a model testing [the limit for transactions](full-lock-table-deposes-primary.md).

**How it showed.** A cluster lets 384 sessions hold 1,024 locks each, and shard 0's table has room for about 100,000. Past that others got 53200, and the primary could be replaced. Each lock also took 10 ms or more once there were many.

**Cause.** Those locks are never taken away, so the node's watch spares them. And after each call the node had PostgreSQL list the locks of the whole shard, to learn which that session held.

| Option | Verdict |
| --- | --- |
| A table for all 393,000 | About 100 MB on every member, for what only shard 0 can need. |
| An even share for each session | 130 locks, where one session alone has always had 1,024. |
| Fail the call inside PostgreSQL | Any error there costs the session all its locks. |
| Ask first, now and then (chosen) | |

**Fix.** A session may always have 32 locks. Before each further 32 its gateway asks whether advisory locks take under half of the table, and otherwise gives 53200 and keeps the rest. The allowance shrinks again as locks are released, so none can be hoarded. The node now follows a session's locks by the notices of their grants and releases.

The first version took a release for the end of a lock. A testing model showed that a transaction-level lock on the session's own key is a second grant on that backend, so its release hid the session's commits from the next holder. Grants are now counted, as PostgreSQL counts them.

**Cost.** One list of all locks for every 32 past the first 32, in place of one for each call. Beside 20,000 other locks, 200 calls took 1.7 s where 0.6.0 took 4.9 s, and with none 300 locks and releases took 2.1 s against 1.7 s. Those are single runs on an overloaded machine.

**Tests.** `TestSessionsLocksLeaveTheLockTableToOthers` and `TestALockThatWasAlsoTakenAtTheOtherLevelKeepsItsRule` in `test/session`.

# A full lock table deposed its primary

**Found by** a model, testing the release 0.6.0.

**How it showed.** A transaction took 400,000 advisory locks, with a handler for the error. Other sessions' updates got 53200, and the primary stepped down.

**Cause.** PostgreSQL's lock table is shared, and has no limit for one backend. Every transaction id needs an entry, so the node's own commits failed too.

**Fix.** There are two, since advisory locks fill the table in a second, and relations and savepoints go through no function of Sluice's.

- Each advisory lock whose key hashes to one value in 1,024 counts the table. It fails if its backend has a quarter of it, or over 2,048 while all advisory locks take half. A counter would need a setting, which code can reset, and a write for each lock.
- While any transaction lasts a second, the node counts the table once a second. At nine tenths of its least size it fails the statement of whoever has the most, and the next time ends that transaction. PostgreSQL's table held more than that size, which leaves time for this.

A testing model broke the first version in three ways. A handler caught the limit's error and went on, so no handler can now. Sessions within their 1,024 locks got it, and kept the lock unknowingly. And 50 readers of 500 partitions were ended although the table had room, since it has two entries for holders beside each for an object.

Retrying whoever gets 53200 was rejected: the one that is to blame would get 40001, and be run again for ever.

The ledger also compared two transactions' advisory locks pair by pair, under the shard's lock. It now uses a set for many.

**Cost.** 1,000 advisory locks took 19 ms for 16, and 20,000 took 0.30 s for 0.22. A transaction with over about 25,000 needs a higher `max_locks_per_transaction`, as it does on a default PostgreSQL.

**What is left.** Queries that together take over 200,000 locks within two seconds can still fill the table, until the first of them fails. Session-level locks got [a limit of their own](session-locks-fill-lock-table.md).

**Tests.** `TestAdvisoryLocksLeaveTheLockTableToOthers` and `TestTransactionThatNearlyFillsTheLockTableGivesWay`.

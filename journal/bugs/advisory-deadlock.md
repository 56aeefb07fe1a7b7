# A deadlock through session-level advisory locks was never found

**Found by** a model reproducing what the manual admitted.

**How it showed.** Two sessions take two such locks in opposite orders, and both wait for ever.

**Cause.** A session waits by trying again, so no shard sees a wait. And its locks belong to a second transaction, which never waits, so a probe that reached it stopped there.

**Fix.** A probe that a session's locks block goes on to the session's transaction. Between two tries, a waiter that holds anything asks PostgreSQL which backends have the lock, and has shard 0 send them its own probes and those that reached it. The victim gets the usual restart, and keeps the locks of its earlier transactions, as in PostgreSQL.

Real waits in short slices would have needed no new message. They were not built, since a waiting query has a snapshot, and `CREATE INDEX CONCURRENTLY` then waits for the whole transaction that keeps the locks. That is just what migration tools run under them.

**Cost.** One query for each search, at most every 10 ms at first and every 500 ms later. A victim whose cycle is made of older locks is retried in vain until `sluice.retry_timeout`.

**Tests.** `TestADeadlockOfSessionLocksEndsOneWait` and `TestADeadlockOfASessionLockAndARowIsFound` in `test/schema`. The second first had its sessions on two gateways, and the older one lost: an idle gateway's last tick, which gives the age, may be far behind.

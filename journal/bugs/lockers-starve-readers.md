# Lockers who took turns kept every other statement from their table

**Found by** a model testing the rule for table locks. It is older than that rule.

**How it showed.** Three clients each ran `LOCK`, waited 10 ms and committed, over and over. An autocommit read or insert had not got the table after 15 s and about 1,000 lockers. PostgreSQL takes under 0.1 s.

**Cause.** A first statement that meets a table's lock is undone, and waits without a backend. It so leaves PostgreSQL's queue, and the next locker is always ahead of it.

**Fix.** Each time that one of its blockers has ended, it stays in the queue twice as long, from 100 ms. Never leaving again would let the second of two long migrations take all the backends.

**Cost.** Behind a queue of lockers, waiting statements keep backends for up to about twice the time that the queue takes.

**Test.** `TestAStatementThatALockerHasOvertakenStaysLongerInTheQueue` in `internal/shard/core`.

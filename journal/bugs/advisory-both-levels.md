# A session waited for its own advisory lock

**Still open in part:** `pg_try_advisory_xact_lock` of a key that the session holds at the session's level gives false, as does the reverse. PostgreSQL gives true.

**Found by** a model reproducing what the manual admitted.

**How it showed.** `pg_advisory_lock(1)` and then `pg_advisory_xact_lock(1)` never returned.

**Cause.** The two levels live on two backends, which PostgreSQL takes for strangers. They cannot share one: it refuses to prepare a transaction that holds one key at both levels, and the session's locks would be lost with any conflict that ends the branch.

**Fix, for the wait.** A [probe](advisory-deadlock.md) that comes straight back from the session's own locks ends the wait with 0A000. It never got an answer before. A lock that was released earlier in the same batch, and only lingers, is still waited for.

**What is left to try.** The transaction-level functions could be replaced on shard 0 by ones that grant a key which the session holds, and the gateway would then keep that lock until the transaction ends. That would give PostgreSQL's answer to waits too. It does not cover the reverse order, and a later model found no way to: the lock would have to pass from the transaction's backend to the session's at the commit, and PostgreSQL gives it to whoever has waited longest. Covering the first order alone was left undone, since the kept lock would also have to follow savepoints, replays and the guard of commits.

Three designs for the reverse order were worked out later, and none was built.

| Design | Fault |
| --- | --- |
| The keeper queues for the lock at once, and so gets it as the transaction ends. | Only if no transaction waits already. It can answer nothing meanwhile, so each such lock needs another backend. |
| The transaction's backend takes the lock, and becomes the keeper. | Every end of a branch, a conflict's too, would have to hand its backend to another. |
| A session's lock is a second key, which transaction-level calls check after they have the first. | It covers both orders. But it replaces functions that every such call runs, `pg_locks` and the lock rule would see other keys, and a stranger that waits with the first key blocks the holder's own call. |

**Cost.** None.

**Tests.** `TestASessionDoesNotWaitForItsOwnAdvisoryLock` in `test/schema`. `TestATryOfASessionsOwnAdvisoryLockAtTheOtherLevel` is expected to fail.

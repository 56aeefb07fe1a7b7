# Holders of advisory locks stopped shard 0, and waiters each other

Found by two models, testing limits and drivers.

**How it showed.**

- 96 idle holders of session-level locks left shard 0 no backend for a new writer, so DDL and serial inserts failed everywhere.
- From 40 waiters for one lock on, the winner got 53300 for "32 holders". With 400, nobody got it.
- With shard 0 down, a call waited 10 s under a `statement_timeout` of 0.5 s.
- `SELECT pg_try_advisory_lock(9), pg_try_advisory_xact_lock(9)` gave false for the second.

**Cause.** A holder keeps a backend, which counted among the clients'. Each try counted as a holder. The transaction that keeps the locks took no interrupt. And a statement is told that backend at its start, when there was none.

| Where holders' backends come from | Fault |
| --- | --- |
| A capped part of the clients' | A quarter is 32 for the cluster, where the manual gives that to each gateway. |
| One for each gateway | Its sessions would not exclude each other there, and `pg_locks`, deadlock probes and a commit's guard all go by the backend. |
| A pool of their own (chosen) | `max_connections` rises from 192 to 576 on every member. |

Only the last was built.

**Fix.** That pool has three backends for each of `max-backends`, which is 32 for each of 12 gateways, and starts them only on demand. Past it the call gets 53300.

A session counts as a holder from its first grant. Waiters that hold nothing queue at their gateway, and only the first tries. One that holds anything still tries for itself, since it must pass deadlock probes on.

A question is interrupted while there are no locks to lose. Otherwise the statement fails at its timeout and the question goes on alone, since stopping it would release the locks.

That transaction also took the session's settings, so `SET LOCAL ROLE` to a role made in the same block failed it, and all the locks were lost. It needs none, and now has none.

A statement that takes session-level locks among other things now opens their backend first, and keeps it for the batch. The try then meets the known refusal (advisory-both-levels) in place of a wrong answer.

**Cost.** Each PostgreSQL has 12 MB more of shared memory. In single runs on a busy machine, a lock and its release took 1.6 ms before and after, and a lock within a larger statement 5.1 ms against 3.9. 300 waiters now pass one lock on 89 times a second, with 5 ms of work each.

**Tests.** `TestIdleHoldersCostOthersNothing`, `TestWaitersForALockAreNotItsHolders`, `TestALockUnderANewRoleKeepsTheOthers` and `TestATryBesideALockOfTheSameStatement` in `test/session`.

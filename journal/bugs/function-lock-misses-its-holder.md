# A function missed the holder of a lock that it gave up again

**Found by** a model testing isolation.

**How it showed.** A function that called `pg_advisory_lock`, counted, inserted and unlocked sold one seat twice. One whose handler rolled back `pg_advisory_xact_lock` answered from before the holder's commit (`handler-hides-advisory-lock`).

**Cause.** The node listed a backend's locks when the statement had ended. Those that were gone by then had no holders, and their own holder's commit named none.

**Fix.** Every function that takes an advisory lock tells the node by a notice, as the lock is granted. A commit also names the session-level locks that its code had. Locks on tables send no notice. So code with a handler claims the tables of its `LOCK` and `TRUNCATE`, and dynamic SQL with a handler claims every row and key, which the WAL then settles.

| Considered | Why not |
| --- | --- |
| Count such code as taking every advisory lock | Transactions on different keys would restart each other. |
| Note the key in a setting | A handler's rollback undoes that too. |
| Count all dynamic SQL with a handler as `LOCK` | Any concurrent write would restart it. Only a body in which a string or line begins with the word does, and a `LOCK` that comes as an argument is [found as it runs](passed-lock-misses-writers.md). |

PostgreSQL flushes its output with each notice. At first that had earlier rows judged before the locks were listed, and `test/disjoint` got needless restarts.

A model testing the fix found three more: the word "lock" in a message counted as `LOCK`, a `TRUNCATE` claimed the tables that its function only updates, and the limit of locks was 1,024. It also timed 300,000 locks at 2.5 s in place of 0.15 s, once, on a loaded machine.

**Test.** `TestLocksThatCodeGivesUp` in `test/lockrule`, with a holder and a stranger for each kind.

**Cost.** A call of PL/pgSQL and a notice for each advisory lock. A statement that takes over 8,192 counts as taking all. Code with `LOCK` and a handler counts as taking `ACCESS EXCLUSIVE`, on all tables if the `LOCK` is dynamic.

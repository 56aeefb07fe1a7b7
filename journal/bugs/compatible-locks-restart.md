# Locks that do not conflict restart each other

The [table of locks](../lock-scenarios.md) found it.

**How it shows.** Two transactions each take `LOCK t IN SHARE MODE`. The first commits. The second, at `REPEATABLE READ`, then reads what the first wrote in a statement that writes, and gets 40001. So do `FOR SHARE` after that lock, and an advisory lock after another's row lock on the same shard. DDL can restart a transaction that uses none of its tables, at either level.

**Cause.** A claim has few modes of lock, and that of an advisory lock or dynamic SQL names no table. So the first counts as a holder, and a branch that has imported its snapshot cannot move past it.

**Fix.** Claims have PostgreSQL's own modes, with [one table of their conflicts](../conflicts.md). The locks of dynamic SQL and DDL go by PostgreSQL's list, table by table.

**Test.** `TestLocksThatDoNotConflict` in `test/lockrule`. The table there no longer excuses such restarts.

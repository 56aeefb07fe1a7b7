# A deadlock through a statement's description is never found

**This bug is open.** Found by a model that tried the changes to deadlock probes. It is older than those.

**How it shows.** One session holds a session-level advisory lock. Another has locked or altered a table, and waits for that advisory lock. The first sends a statement on the table that is new to its gateway, before its transaction has used a shard. Both wait until a timeout, and the table stays locked.

**Cause.** Until a transaction has started, `Executor.describe` asks outside it, where no probe sees the wait. That is safe only for a session that holds nothing.

**Fix.** None was tried. The question could go through the transaction if the session holds such a lock, but must not fix its snapshot.

**Test.** `TestADeadlockOfASessionLockAndANewStatement` is expected to fail.

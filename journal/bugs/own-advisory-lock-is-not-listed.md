# A session did not find its own advisory lock

**How it showed.** After `pg_advisory_lock(77)`, `pg_locks` had no such row with `pid = pg_backend_pid()`.

**Cause.** The lock is kept on a backend of its own, and the query ran on another.

**Fix.** The keeping transaction's id carries the session's pid, and [the view](../views-of-locks.md) lists its locks under that. Stored code gets the same pid from `pg_backend_pid()`.

**Test.** `TestASessionFindsItsOwnLocks` in `test/monitoring`.

# An advisory lock in a savepoint restarts a later scan

**This bug is open.** Found by a model that tested the core. 0.6.0 has it too.

**How it shows.** A transaction begins with `SAVEPOINT` and `pg_advisory_xact_lock`, writes a row on shard 0, and scans that table. It gets 40001 whenever a stranger has written other rows there.

**Cause.** The lock is taken on a native branch, before the snapshot. That branch normally begins anew and imports the snapshot, but `noteAdvisory` allows this only if it has run nothing but locks, and the savepoint counts. A native branch cannot scan what others have changed.

**Weighed, and not built.** Taking the snapshot first would restart whoever has waited for the lock, which is the commoner case. The new transaction could set its savepoints again before it takes the locks over. But the session's settings must then be applied outside them, or a rollback would undo the role, while the locks must be taken without those settings.

**Test.** `TestAScanAfterAnAdvisoryLockInASavepoint` is expected to fail.

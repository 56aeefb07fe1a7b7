# A late `READ ONLY` failed the check of a deferred global key

Found by a model testing the fixes to keys.

**How it showed.** After a write and `SET TRANSACTION READ ONLY`, `SET CONSTRAINTS ALL IMMEDIATE` got 25006. `COMMIT` alone worked.

**Cause.** The statement ran in a read-only savepoint, and the check writes notes and entries.

**Fix.** It gets no such savepoint, unless a deferrable trigger may write. In that case it still gets 25006. A deferred foreign key now passes there as it does at `COMMIT`, where PostgreSQL refuses its lock.

**Tests.** `TestADeferredKeyIsCheckedInALateReadOnlyMode`.

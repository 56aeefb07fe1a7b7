# A transaction that began with LOCK restarted for the DDL that it had waited for

**Found by** a model testing the rule for table locks. It is older than that rule.

**How it showed.** At `REPEATABLE READ`, a first `LOCK` waited for `TRUNCATE` or `ALTER TABLE`. The next read got 40001, for a table that had "changed since the transaction began".

**Cause.** The session compared each catalog with that of the transaction's first statement, although the snapshot was taken later.

**Fix.** It compares with the last catalog from before the snapshot.

**Cost.** None that shows.

**Test.** `TestFirstLockThatWaitsForDDLRestartsNothing` in `test/transactions`.

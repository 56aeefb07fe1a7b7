# `ROLLBACK AND CHAIN` kept a savepoint's `READ ONLY`

**Found by** a model testing SQL.

**How it showed.** After `SAVEPOINT`, `SET TRANSACTION READ ONLY` and an error, the chained transaction was read-only.

**Cause.** The chain took the latest mode. PostgreSQL rolls the savepoints back first.

**Fix.** A rollback chains the mode from before the first savepoint. The first try restored it at the error, and missed that PostgreSQL does the same without one.

**Cost.** None.

**Test.** `protocol.txt` in `test/session`.

# Unrelated DDL restarts a migration that has written first

**This bug is open.** Found by a model that installed two job queues at once.

## How it shows

At `REPEATABLE READ`, a migration records its number and then creates a table. If another session has truncated or created any table in between, that gets 40001.

## Cause

The DDL lock is a row lock on `sluice.schema_version`, which all DDL updates.

## Fix

None yet, and none was built. Another kind of lock would not be enough. All that follows a statement reads the catalogs by SQL, and so under the transaction's snapshot, which lacks the other's DDL. It would store stale descriptions, or miss that a new function needs a guard on the new table. The restart is what prevents that. A fix needs a row for each version, and a proof that the two changes are unrelated.

## Test

`TestAMigrationThatWritesFirstBesideOtherDDL` in `test/known`.

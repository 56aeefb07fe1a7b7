# A read-only transaction that held a lock could not commit

Found by a model testing sessions.

## How it showed

After `BEGIN READ ONLY` and `pg_advisory_xact_lock`, `txid_current()` or `ANALYZE`, `COMMIT` failed with 25006.

## Cause

Such a transaction has an xid, and so gets an outcome row, on a backend that was still read-only.

## Fix

A read-only branch is read-only inside a subtransaction. PostgreSQL lifts the mode when that is released, which the commit does before it writes the row. Rolling back in place of the commit would have lost what `ANALYZE` wrote.

## Cost

Three more commands, in the same writes, for a read-only transaction that keeps a backend.

## Test

`TestAReadOnlyTransactionThatHoldsSomethingCommits` in `test/session`.

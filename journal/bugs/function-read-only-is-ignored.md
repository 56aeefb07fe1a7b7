# A function made its transaction read-only, and was not obeyed

Found by a model testing the fixes to sessions. A model reading the changes to the core found the last two symptoms.

## How it showed

- After a function's `SET TRANSACTION READ ONLY`, other shards took writes. If the function's own shard was the home, the commit failed.
- A mode that was set under a savepoint, before any query, outlasted that savepoint.
- After a late `SET TRANSACTION READ ONLY`, `pg_advisory_xact_lock` was refused.

## Cause

`SET TRANSACTION` in code was not counted as a setting. For `set_config`, the session read the value back through `current_setting`, which answers with the gateway's own value whenever the statement has been told that.

Shards learn the mode with a transaction's first statement, and for good. A later change is enforced by the gateway, which refused all that was not a plain read.

## Fix

The session reads the backend's own value. The statement runs under a savepoint of the gateway's, whose release makes the backend writable again for the outcome row, and from then on the gateway enforces the mode. It does so too for a mode that a savepoint may end. It lets a query through that is known to use no table in its code, draw nothing and store nothing.

## Cost

At first the gateway refused code that might write, even if it did not. [Shards now judge that](read-only-after-savepoint-refuses-reads.md).

## Test

`TestReadOnlyModeMatchesPostgres` in `test/session`.

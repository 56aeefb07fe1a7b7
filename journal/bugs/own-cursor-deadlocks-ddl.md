# A lone client's DDL deadlocked with its own cursor

Found by a model testing the latest fixes.

## How it showed

A long cursor's function read a table. `ALTER TABLE` or `TRUNCATE` on that table in the same transaction gave 40001. PostgreSQL runs them.

## Cause

A cursor is [fetched before a statement that may lock its tables](lock-beside-own-cursor.md). DDL that keeps to a few tables names them only after it has run, so it seemed to lock none.

## Fix

Before such DDL, every cursor whose code uses a table is fetched into the buffer. Since [a later find](own-cursor-deadlocks-rename.md), all are.

## Cost

That happens also when the DDL concerns another table. The rest of the cursor's rows are computed before the DDL, so its functions do not see the change, as they would in PostgreSQL.

## Test

`TestDDLOnATableThatItsTransactionsCursorReadsInAFunction` in `test/transactions`.

# A lone client deadlocked with its own cursor

Found by a model reproducing what the manual admitted.

## How it showed

`LOCK TABLE` on a table that the transaction's open cursor read gave 40001 on every try.

## Cause

A cursor that only reads runs on a backend of its own, whose lock the transaction's branch then waits for.

## Fix

Before a statement that may lock a whole table which a cursor reads, that cursor's rows are fetched into the buffer.

## Cost

The cursor's whole result is buffered. `ALTER TABLE` beside such a cursor succeeds, where PostgreSQL refuses it.

## Test

`TestALockBesideOwnCursor` in `test/session`.

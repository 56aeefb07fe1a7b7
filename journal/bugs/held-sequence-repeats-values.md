# A sequence repeated values after a rollback to a savepoint

Noted by a model testing the fixes to sessions, and reproduced from that note.

## How it showed

A transaction made a table with a serial column, and called a function that inserts into it under a savepoint. After `ROLLBACK TO`, the next call returned the same id.

## Cause

Such a sequence is [lent to all shards](../sequences.md) for one statement, by multiplying its increment. That was done with `ALTER SEQUENCE`, which writes a new file. The rollback brought back the old file, and with it the old position.

## Fix

The loan changes the row in `pg_sequence` directly, as Sluice does for the cache. The rollback then undoes the increment, and leaves the position.

A statement that failed [still did not return its loan](failed-statement-repeats-lent-values.md).

## Cost

None.

## Test

`TestAHeldSequenceRepeatsNoValueAfterARollback` in `test/schema`.

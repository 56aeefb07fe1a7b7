# A `COPY`'s default missed what its trigger wrote

Found by a model checking recorded histories.

## How it showed

A default took the next number from a plain table, which a `BEFORE` trigger wrote. Six copied invoices all got number 1.

## Cause

Shard 0 computes such a default for a batch of rows, before any is stored. `INSERT` had a check for that, and `COPY` had it only for reference tables.

## Fix

It is refused with 0A000, also the other way round, where the default writes and the trigger reads. Reusing the check of `INSERT` would also have refused `AFTER` triggers, which come after all defaults on PostgreSQL too.

The right answer would take a round for each row, and was not built.

## Cost

Such a `COPY` of a single row was right, and is refused too.

## Test

`TestCopyComputesNoDefaultAheadOfATriggerThatItDependsOn` in `test/sql`.

# COPY, MERGE and subqueries still left a reference table's copies different

Found by a model testing the fixes to transactions.

## How it showed

Once [the copies were compared](do-nothing-splits-reference-copies.md), a trigger's unordered `SELECT INTO` still got through by `COPY`, `MERGE` and under row security. So did an upsert's correlated subquery with `LIMIT 1`, with no code at all (`upsert-subquery-splits-reference-copies`). The tester saw `max` over `1.0` and `1.000` do the same.

## Cause

The comparison needed `RETURNING`, and was made only where code reads a table.

## Fix

Every write that reads any table on the copies is compared, by subquery or by code. Where it cannot return its rows, and for the tables that its cascades reach, each copy afterwards sums up the rows that this transaction wrote. That needs no snapshot, and passes over rows that differed before.

A scan alone would be one mechanism, but it reads the whole table and does not see what was deleted.

**Open:** `unreadable-copies-are-not-compared`. The scan has the caller's rights, so rows that the caller may not read are not compared. Planning it as the superuser would run the owner's code. Refusing such roles would stop triggers that are right, such as one that reads a table of one row.

## Cost

Such a `COPY`, `MERGE` or cascade scans its tables on every shard, in one more round trip. `EXPLAIN ANALYZE` of a write compares nothing.

## Test

`TestCopiesDoNotGoByTheirOwnOrder` in `test/transactions`. `TestCopiesThatTheWriterMayNotRead` shows what is open.

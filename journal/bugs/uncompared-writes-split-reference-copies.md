# COPY, MERGE and subqueries still left a reference table's copies different

Found by a model testing the fixes to transactions.

## How it showed

Once [the copies were compared](do-nothing-splits-reference-copies.md), a trigger's unordered `SELECT INTO` still got through by `COPY`, `MERGE` and under row security. So did an upsert's correlated subquery with `LIMIT 1`, with no code at all (`upsert-subquery-splits-reference-copies`). The tester saw `max` over `1.0` and `1.000` do the same.

## Cause

The comparison needed `RETURNING`, and was made only where code reads a table.

## Fix

Every write that reads any table on the copies is compared, by subquery or by code. Where it cannot return its rows, and for the tables that its cascades reach, each copy afterwards sums up the rows that this transaction wrote. That needs no snapshot, and passes over rows that differed before.

A scan alone would be one mechanism, but it reads the whole table and does not see what was deleted.

## Two writes that were still not compared

The scan had the caller's rights, so it passed over a table or rows that the caller may not read (`unreadable-copies-are-not-compared`). Now a privileged function grants `SELECT` and lifts row security in the catalog, the scan runs, and the subtransaction is rolled back. Nobody else sees the change, and the client gets neither rows nor sum.

Three other ways lost. As the superuser, planning would run the owner's code in an index. As the owner, through `run_as_owner`, each write would create and drop a function and a view. And refusing such roles would stop triggers that are right, such as one that reads a table of one row.

`EXPLAIN ANALYZE` ran the write under `EXPLAIN` on every copy, which returns neither rows nor count. Wherever the copies could differ, the write now runs plainly and is compared, as a step before the last is.

## Cost

Such a `COPY`, `MERGE` or cascade scans its tables on every shard, in one more round trip. If the role may not read the table, that leaves a dead row in `pg_class`. `EXPLAIN ANALYZE` of such a write shows its time and an estimated plan.

## Test

`TestCopiesDoNotGoByTheirOwnOrder`, `TestCopiesThatTheWriterMayNotRead` and `TestExplainAnalyzeComparesTheCopies` in `test/transactions`.

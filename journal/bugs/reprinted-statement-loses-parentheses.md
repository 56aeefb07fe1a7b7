# Statements that the gateway printed anew lost parentheses

Found by a model testing the operator's tools.

## How it showed

`(a AND b) IS NOT NULL` became `a AND b IS NOT NULL`, and `x AT TIME ZONE (y || z)` lost its parentheses too. So a `COPY ... WHERE` into a table with a `serial` stored 2 of 6 rows. A materialized view, a concurrent unique index and an `UNLOGGED` table's check were stored with another condition. A function with a standard body was proved to stay on one shard, and counted only that. `CREATE TABLE AS` and `set_config` gave other values.

## Cause

The parser library's printer drops those parentheses. `tree.Print` knew that: it parses its text again, and compares the trees. But an unchecked `tree.Deparse` stood beside it, and had sixteen callers by now.

## Fix

Only `tree.Print` is left. It also took the places of a password and of a JSON path's name for part of the tree, and so would have refused those. The options of a `COPY` are written by Sluice itself, since the printer mixes the old syntax and the new.

Of 30,714 statements of those kinds, nearly all from PostgreSQL 17's regression tests, `Print` now refuses only two, for such options.

## Cost

One more parse for each such statement. Definitions that were stored wrong stay so, and the changelog says how to find them.

## Test

`reprinted.sql` and `TestCopyThatGetsColumnsKeepsItsMeaning` in `test/sql`. `TestNoStatementIsPrintedUnchecked` in `test/audit` forbids another caller.

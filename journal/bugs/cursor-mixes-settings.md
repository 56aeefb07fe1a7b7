# Running a cursor's volatile functions at each fetch made five bugs

Found by a model testing the latest fixes. No release had them.

## How it showed

Each needs a cursor, or a portal with a row limit, whose volatile function reads a table.

| Bug | What happened |
| --- | --- |
| `cursor-mixes-settings` | After a `SET` between two fetches, one shard's rows followed the old value and the others' the new: 20 rows where PostgreSQL gives 12. A sorted cursor got 40001 on every try. |
| `idle-cursors-stop-writers` | Beside 96 idle read-only transactions, every transaction block that wrote got 53300. |
| `closed-portal-leaves-shard-cursor` | A portal that was closed in a failed savepoint stayed open on the shards, and `TRUNCATE` then got 55006. |
| `own-ddl-ends-cursor` | The transaction's own unrelated DDL ended its cursor with 40001, on every try. |
| `row-limit-pins-snapshot` | A finished read kept the snapshot from moving, so a later write by key got a needless 40001. |

## Cause

To let such a function [see later writes](volatile-function-snapshot.md), ab49bf2 gave the query a cursor of PostgreSQL's own on each shard, in the transaction's branch, and sent each `FETCH` as a statement. A sorted one had a second cursor with the keys alone, which told how many rows to fetch from each shard.

Each of those cursors starts at its own first `FETCH`, so what PostgreSQL computes once was computed at several times. A branch keeps a writer's backend and fixes its snapshot. And a `FETCH` is checked against the schema as any statement is.

The wrong guess was that such cursors are rare. Functions are volatile by default, and drivers send row limits unasked.

## Fix

It was undone, and is kept as [a patch](../variants/cursors-on-branches.patch). The part for aggregates, which concerns no cursor, stays.

## Cost

`volatile-function-in-cursor` was open again, until such rows were [refused](cursor-gives-outdated-rows.md).

## Test

`fetching_test.go` in `test/transactions` has one for each.

# A row limit ran the writes of all groups

Found by a model testing the fixes to sessions.

## How it showed

One row of `SELECT id, max(claim(id)) FROM jobs GROUP BY id ORDER BY id` claimed all jobs of a plain table. PostgreSQL claims one, since an index gives it the groups in order.

## Cause

[An earlier fix](execute-with-row-limit-drops-writes.md) assumed that all groups are made before the first is returned. That depends on the plan.

## Fix

A query on one shard now always goes through that shard's cursor, and so follows PostgreSQL's plan. The assumption stays only across shards, where grouping or sorting all rows first is the plan. Dropping it there would refuse sorted queries that got right answers.

## Cost

Three round trips in place of one for such a query.

## Test

`TestARowLimitOnGroupsInTheOrderOfAnIndex` in `test/session`.

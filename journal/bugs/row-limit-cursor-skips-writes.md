# A row limit skipped writes that PostgreSQL makes

Found by a model trying to break recent fixes.

## How it showed

One row of `SELECT id, max(claim(id)) FROM jobs GROUP BY id`, on one shard, committed one write. PostgreSQL hashes all groups first, and commits 2000.

## Cause

[An earlier fix](row-limit-with-groups-runs-all-writes.md) sent such a query through a cursor on its shard. PostgreSQL plans a cursor for a fast start, by `cursor_tuple_fraction`, but a portal for all its rows. So the cursor read the groups one by one from an index.

## Fix

A cursor that stands for a portal is declared with `cursor_tuple_fraction` at 1. The session's value is put back before the first row is fetched. A client's own `DECLARE` is planned as before. So is a last step over gathered rows, whose plan is not PostgreSQL's in any case.

## Cost

Two more round trips for each shard of a query that locks or writes and has a row limit.

## Test

`TestARowLimitDoesNotChangeThePlan` in `test/session`.

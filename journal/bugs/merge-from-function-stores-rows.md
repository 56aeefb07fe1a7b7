# MERGE stored a function's value as a row

Found by a model running PostgreSQL's and Citus's test suites.

## How it showed

With `USING jsonb_array_elements_text(...) AS e`, the name `e` stored `(red)` for `red`, as a key on the wrong shard.

## Cause

The gathered source became a subquery named `e`, and a subquery's name stands for a row.

## Fix

If shard 0 gives the name the type of the function's one column, each use of it becomes that column. The first try missed `WHEN MATCHED`, where the binder finds a bare name in the join of source and target.

## Cost

One more description when such a MERGE is planned.

## Test

`test/sql/testdata/scalar_sources.sql`.

# Long VALUES evaluated a volatile subquery only twice

Found by a model comparing SQL with PostgreSQL.

## How it showed

In an `INSERT` of 21 rows that each had `(SELECT nextval('s'))`, all rows but the first got one value.

## Cause

From eight rows on, one row is planned in place of all but the first. Its subquery was gathered once, and the result copied into each.

## Fix

Rows are not abridged if a subquery in them is volatile, writes or takes a sample, in a view too.

## Cost

Each such subquery is a step, so more than some hundreds of them get 54001.

## Test

`test/sql/testdata/subqueries_in_values.sql`.

# REFRESH ran a role's function as the superuser

Found by a model testing rights.

## How it showed

A function in the predicate of a materialized view's index ran as `postgres`.

## Cause

`sluice.open_view` took its lock with `EXPLAIN`, and planning evaluates constant calls in indexes.

## Fix

It names the view in an unused `WITH` query, which is locked and never planned.

## Cost

None.

## Test

`TestRefreshRunsIndexCodeAsOwner` in `test/schema`.

# REFRESH deadlocked with VACUUM

Found by a model comparing SQL with PostgreSQL.

## How it showed

Beside a loop of `VACUUM` and `ANALYZE` of a materialized view, 3 of 9 refreshes ended in a deadlock, and little else ran.

## Cause

`LOCK` takes no materialized view, so a refresh first updated the view's row in `pg_class` to make it a table, and then locked it. `VACUUM` and `ANALYZE` lock the view first, and then write that row.

## Fix

The refresh starts with `ALTER MATERIALIZED VIEW ... RESET` of an option that does not exist. That changes nothing, plans nothing, and takes the lock that `VACUUM` takes. `COMMENT` takes it too, but would have to write back a comment that an old snapshot may have read wrongly.

## Cost

One more version of that row for each refresh.

## Test

`TestRefreshWaitsForMaintenanceBeforeItTakesAnything` in `test/schema` holds that lock, and checks that the waiting refresh has left the row free.

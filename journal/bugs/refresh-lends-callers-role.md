# REFRESH lent its caller's role to the owner's code

Found by a model testing rights.

## How it showed

A function with the clause `SET role = none` ran as the role that refreshed the view, from the query and from an index.

## Cause

The query runs under `SET ROLE`, which code can undo. The check for settings saw neither SET clauses nor functions that no query names.

## Fix

Both count now. Such a view gets PostgreSQL's own REFRESH if it needs only shard 0, and is refused otherwise. An owner could change a function after the check, so a role that refreshes another's view takes the DDL lock. Running each step in a `SECURITY DEFINER` function would need no such proof, but every kind of step would have to be wrapped; it was not built.

## Cost

Refreshing another role's view holds up DDL, [if it could run any code](refresh-of-others-view-blocks-ddl.md). Across shards it is refused while any index, type or constraint has a function that could change a setting.

## Test

`TestRefreshLendsNoRole` and `TestRefreshOfAnothersViewKeepsItsCodeAsChecked` in `test/schema`.

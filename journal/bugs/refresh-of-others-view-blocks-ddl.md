# Refreshing a group's view held up all DDL

Found by a model testing the fixes to views.

## How it showed

A login role refreshed a view that belongs to a role of which it is a member, which is a usual set-up. All DDL and `TRUNCATE` waited for it, and beside a temporary table it was refused. The last release did neither.

## Cause

[An earlier fix](refresh-lends-callers-role.md) takes the schema's lock for such a refresh, so that the owner cannot replace a function after it has been checked.

## Fix

The lock is left out if there is no function to replace: the query runs none, and no index, constraint or type has one. DDL could still bring one meanwhile, so the refresh plans with a private copy of the catalog that it checked. A session cannot catch that up, so a shard's answer that the schema has changed restarts the statement, which then checks again.

## Cost

With any such function the lock stays. A function can be replaced while one step runs, and no check between steps would see that. Without the lock, DDL that commits between a refresh's steps restarts it.

## Test

`TestRefreshOfAGroupsViewWithoutCodeIsNoDDL` in `test/schema`. Its second half brings code while a step waits, and passes without the private catalog too. That only guards the moment between two statements of the refresh, in which no test can hold it.

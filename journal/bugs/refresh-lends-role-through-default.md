# REFRESH lent its caller's role through a column's default

Found by a model that tried 35 ways to change the role within a refreshed view's query.

## How it showed

The view's function inserted into a table with `DEFAULT set_config('role', 'none', true)`, and went on as the role that refreshed the view. A domain's default and a view's did the same. The other ways were refused or harmless.

Outside a refresh, a setting that such a default made never reached the session.

## Cause

[The guard](refresh-lends-callers-role.md) rests on knowing which code may change a setting. For the defaults of a table that code writes, the gateway took in every effect but that.

## Fix

Defaults count as checks, policies and triggers do. The guard is still a proof from the code's text. A backend is logged in as the session's role, and only a `SECURITY DEFINER` function around every step could hold code to another at run time. That was not built.

## Cost

A statement that runs such code must stay on one shard, as for any other that changes a setting.

## Test

`TestRefreshLendsNoRoleThroughADefault` and `TestASessionKeepsWhatADefaultSetsInAFunction` in `test/schema`.

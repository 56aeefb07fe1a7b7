# REFRESH lent its caller's role through one of Sluice's functions

Found by a model that tried 13 ways to change the role within a refreshed view's function.

## How it showed

Twelve were refused or harmless, among them `RESET ROLE`, `SET SESSION AUTHORIZATION`, a computed name in `set_config`, a nested `DO` and `query_to_xml`. A call of `sluice.swap_settings('{"role": "none"}')` made the owner's code run as the role that refreshed the view.

## Cause

[The guard](refresh-lends-callers-role.md) rests on knowing which code may change a setting, and the gateway takes Sluice's own functions to be pure or closed. This one was added for blocks with DDL. It is open, since it runs as the client, and it sets whatever it is given.

## Fix

It fails unless the gateway has begun a change of the schema, which a refresh never is. It was the only open function in the schema `sluice` that sets a setting of its caller's choice.

The guard as a whole is still a proof from the code's text. A backend is logged in as the session's role, and PostgreSQL lets any code go back to that role, except within a `SECURITY DEFINER` function. Only running each step in such a function would enforce it at run time.

## Cost

None.

## Test

`TestRefreshLendsNoRoleThroughSluicesOwnFunctions` in `test/schema`.

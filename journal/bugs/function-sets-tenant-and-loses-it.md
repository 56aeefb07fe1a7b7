# A function's setting was lost at the commit

Found by a model testing rights.

## How it showed

After `SET LOCAL app.tenant = 2`, a function set 2 for the session. After the commit the session was tenant 1 again, and read that tenant's rows.

## Cause

The session takes over a value that differs from the one in force. This one did not.

## Fix

Taking over every value that code may have set was considered, and is worse. A trigger that sets a user only where none is set would then turn each `SET LOCAL` into the session's. Nor could a way be found to ask: PostgreSQL shows whether a value is local only by ending the transaction, and `pg_settings` leaves custom settings out.

So in this one case the gateway reads the code. It takes the value over if the statement is sure to have set it: through calls and statements that no condition, handler or early return can pass over.

A sibling was found by reading. If a shard's refusal had a statement planned again, and only the new plan set anything, nothing was taken over. That now restarts the transaction.

Custom settings and `search_path` are now [marked on the backend](guarded-function-loses-tenant.md), which needs no reading.

**Still open:** code that sets another setting, or one that a function reads by `SHOW`, under a condition or in a trigger, to the very value that `SET LOCAL` has given. The value then ends with the transaction.

## Cost

Parsing the functions again, only when a local value meets code that may set the same one.

## Test

`TestCodeSetsForTheSessionWhatWasSetLocally` and `TestASettingOfAFunctionJustReplacedIsTakenOver` in `test/session`. `TestCodeSetsUnderAConditionWhatWasSetLocally` shows what is open.

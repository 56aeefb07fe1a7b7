# Any function could add to the DDL that other shards repeat

Found by a model testing rights.

## How it showed

A tenant's `SECURITY DEFINER` function called `sluice.note_ddl`. An administrator called it in a block, and the tenant's text ran as the administrator on the other shards.

## Cause

The event trigger ran as the user, so the function that stored its notes had to be open to all.

## Fix

Notes are taken by a second event trigger, whose function runs as the superuser. PostgreSQL lets no statement call such a function. The first trigger still sees the true `current_user`, and can only mark a command as not to be repeated.

The tester's script now stops at the missing function. A copy that accepts that error finds nothing.

## Cost

None.

## Test

`TestNoFunctionCanAddToWhatIsRelayed` in `test/schema`.

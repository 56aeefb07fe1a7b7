# A password that dynamic SQL set was ignored

Found by a model testing rights.

## How it showed

With only plain tables, a function built `ALTER ROLE ... PASSWORD` in a variable and ran it. The call succeeded, but the old password went on working. A `GRANT` of a role likewise reached shard 0 alone.

## Cause

Such code runs on shard 0 as a query, and an event trigger refuses its DDL. PostgreSQL fires none for statements on roles.

## Fix

After code that may take any lock, the node already reads the backend's locks. That query now fails with 0A000 if the catalogs of roles are among them, and differ from what the last DDL left. The first version excused every transaction that had run DDL, and so missed a call after that. The gateway cannot make the statement right, since it learns too late that it was DDL. `EXECUTE format('ALTER ROLE ...')` works as before.

## Cost

One more condition in that query, and each DDL statement hashes the roles.

It missed [owners, defaults and rights on the database](dynamic-reassign-reaches-one-shard.md).

## Test

`TestNoFunctionChangesARoleUnseen` in `test/schema`.

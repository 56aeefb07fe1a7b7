# A role could not change its own password after BEGIN

Found by a model comparing with release 388c4e5.

## How it showed

A role that owns nothing got 0A000 for `ALTER ROLE ... PASSWORD` inside a transaction, which is where psycopg sends it.

## Cause

The statement takes the schema's lock, and such a role [may not keep that](../ddl-locks.md#the-schema-lock).

## Fix

Shard 0 tries the statement in a savepoint, for PostgreSQL's answer. The session runs it in earnest just before it commits. Nothing within the transaction can read a password.

## Cost

At `REPEATABLE READ` the 40001 for another's DDL comes at `COMMIT`. Such a role's `ALTER ROLE ... SET` is still refused in a transaction block.

## Test

`TestARoleWithoutRightsChangesItsPasswordInATransaction` in `test/schema`.

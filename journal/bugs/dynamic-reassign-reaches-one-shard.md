# Dynamic SQL changed owners and rights on shard 0 alone

Suspected by a model reading an earlier fix, and reproduced by another.

## How it showed

With only plain tables, a function ran a string from a variable. `REASSIGN OWNED` gave a table another owner on shard 0, and left the old one on shard 1. `REVOKE CONNECT ON DATABASE` and `GRANT CREATE ON DATABASE` also reached shard 0 alone, and no gateway learned of them. `ALTER ROLE ... SET` succeeded, and the next role statement threw its setting away.

## Cause

PostgreSQL fires no event trigger for any of these. The [check for passwords and memberships](password-set-in-function-is-ignored.md) looked at two catalogs only.

## Fix

The digest that DDL leaves now also covers roles' defaults, the database's rights, and the owner of each object but large objects and temporary tables. The node compares it when code may have written one of those catalogs. A lock shows that for the defaults. PostgreSQL releases its locks on `pg_shdepend` and `pg_database` at once, so for those the backend's count of updated rows tells. That count may include its recent transactions, which only causes a needless comparison.

## Cost

Each DDL statement hashes one more row for each object. Such dynamic SQL gets 0A000. A string that starts with the statement's first word works as before.

## Test

`TestNoFunctionChangesOwnersOrDefaultsUnseen` in `test/schema`. `TestTheDefaultRoleGainsNoRights` expected the dynamic `ALTER ROLE ... SET` to succeed with no effect. It now expects the refusal, and then makes the same setting directly.

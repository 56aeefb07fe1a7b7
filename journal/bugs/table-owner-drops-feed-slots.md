# A tenant's code dropped the feed's slots

Found by a model testing the rights of stored code.

## How it showed

A role without `REPLICATION` got 42501 from `pg_drop_replication_slot`. Its code succeeded when `sluice` ran `ANALYZE` on its index, or called its `SECURITY DEFINER` function.

## Cause

The slots' functions run as the superuser, so `current_user` does not tell them who called. They asked `sluice.actor()`, which is the session's role. PostgreSQL goes by the role that the calling code runs as.

## Fix

They take a `sluice.caller`, as the functions for placement already did. That is a domain which only accepts `current_user`, and PostgreSQL checks it before the call changes roles. It has a default, so calls look the same.

Every use of `actor()` was read. Two more were in functions that code can call without the node's token: `sluice.nextval`, by which such code could use up another table's identity, and `sluice.suspend_triggers`. Both now take a caller. The rest run only as the gateway's own statements, where the two roles are one.

## Cost

A domain's check for each identity value that the gateway draws.

## Test

`TestSlotsGoByTheRoleThatCodeRunsAs` in `test/feed`, which also has the replicator's function that a tenant may call, and `TestIdentitiesGoByTheRoleThatCodeRunsAs` in `test/schema`.

# Unrelated DDL ended a locking portal

Found by a model testing drivers.

## How it showed

A `FOR UPDATE` query was fetched in portions. After another session's `CREATE TABLE`, its next fetch got 40001.

## Cause

Such a query is a cursor on its shard. Each `FETCH` named the schema's version as a new statement does, and the shard refused it, although the query could no longer be planned again.

## Fix

A `FETCH` counts as a later step of its statement, which passes over changes that concern only other tables. `CLOSE` names no version.

## Cost

None.

## Test

`TestALockingPortalOutlastsUnrelatedDDL` in `test/session`.

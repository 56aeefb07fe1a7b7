# Any role with CREATEROLE could make itself a monitor

Suspected by a model testing rights, and reproduced by another.

## How it showed

Such a role ran `CREATE ROLE sluice_monitor ROLE itself`. Members of that role see all transactions' ids, and can abort a transaction by looking it up.

## Cause

The right goes with the name, and anyone who may make roles could take a name that was still free.

## Fix

A statement after which another role has that name fails with 42501, unless its user has the rights of `sluice`. That covers a rename too. On PostgreSQL 15 `CREATEROLE` can join any role anyway, so it only matters from 16 on.

## Cost

None.

## Test

`TestOnlyTheDefaultRoleMakesTheMonitoringRole` in `test/schema`.

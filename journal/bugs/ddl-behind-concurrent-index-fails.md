# DDL that waited for CREATE INDEX CONCURRENTLY failed with XX000

Found by a model testing migrations beside builds. [An earlier fix](dump-holds-unfinished-index.md) caused it.

## How it showed

`TRUNCATE` or `ALTER TABLE` waited for a build on its table, and then got "tuple concurrently updated" in half of the tries. Nothing was lost.

## Cause

PostgreSQL gives up the table's lock just before the build's last commit. Sluice's event trigger runs in that gap, widens it, and updated the table's row in `pg_class`.

## Fix

The trigger now writes only the row of `pg_index` that the build has written. DDL that needs that row too gets a conflict, which is retried silently where it can be. Locking the table in the trigger would deadlock with just that DDL.

## Cost

Late in a transaction such DDL gets 40001.

## Test

`TestDDLThatWaitsForAConcurrentBuild` in `test/schema`.

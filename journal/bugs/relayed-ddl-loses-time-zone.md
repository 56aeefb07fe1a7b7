# A block's DDL lost its settings on the other shards

Found by a model comparing migrations with PostgreSQL.

## How it showed

A block read a plain table, set `TimeZone` and changed a column to `timestamptz`. Rows outside shard 0 were five hours off.

## Cause

Such a block runs on shard 0, and the others repeat its DDL. They were given its search path and no other setting.

## Fix

A command's note has every setting that differs from the block's start. PostgreSQL lists no custom setting, so their names come from the block's text and from functions' `SET` clauses. Repairs compute under the same settings.

## Cost

Each command of a block reads all settings.

## Test

`TestDDLRunsUnderTheSettingsOfItsCode` in `test/schema`.

# Rows behind DDL in an EXECUTE string were written on every shard

Found by a model comparing migrations with PostgreSQL.

## How it showed

`EXECUTE 'CREATE TABLE ' || t || '(...); INSERT ...'` ran whole on every shard. Rows copied into a plain table were lost, and seed rows came once a shard.

## Cause

Only the string's first constant was searched for a second statement, so the block counted as one that uses no rows.

## Fix

Shard 0 reports whether the block really used a plain table, and the other shards then repeat only its DDL. A string of several statements cannot be repeated, and is refused. Such strings still work if they hold DDL alone. See [notes of commands](../commands.md).

A better search of the text would not have done, since the rest of the string may come from a variable.

## Cost

None beyond the notes.

## Test

`TestABlockUsesNoSpreadRowsUnderAnyName` in `test/schema`.

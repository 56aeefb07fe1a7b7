# Renaming a column in a block rewrote its values

Found by a model comparing migrations with PostgreSQL.

## How it showed

`RENAME COLUMN` in a `DO` block gave 79 of 100 rows new ids if the column was a serial, and the time of the migration if its default was `CURRENT_TIMESTAMP`.

## Cause

The gateway found new columns by comparing names before and after, and excused only a `RENAME` that was the whole statement. It then repaired the "new" column with an `UPDATE`.

## Fix

Shard 0 keeps [notes of commands](../commands.md). A column is new if an `ALTER TABLE` gave its table that column number. Nothing else is repaired.

## Cost

An `ALTER TABLE` that adds a column or changes a type looks at all tables twice.

## Test

`TestARenameChangesNoRow` in `test/schema`.

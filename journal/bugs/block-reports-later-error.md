# A block with two faults reports the later one

Found by the [generator of migrations](../commands.md#generated-migrations). It is open. Nothing is changed either way.

## How it shows

A block adds a check that a row on shard 1 breaks, and then drops a column that does not exist. PostgreSQL gives 23514, and Sluice 42703.

## Cause

Shard 0 runs the whole block before any other shard begins, and its error ends the statement.

## What was weighed

The others could run the commands that shard 0 had finished. But the error takes back the notes that list those, and a block that uses plain tables cannot itself run elsewhere. It was not built.

## Test

`TestABlockWithTwoFaults` in `test/schema`, marked as a known bug. A long run of `TestMigrations` in `test/differential` can meet it too.

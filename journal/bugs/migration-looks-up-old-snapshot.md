# A migration's look-up missed rows, and stored NULL

Found by the model that fixed [the TRUNCATE trigger](truncate-trigger-loses-rows.md), looking for its siblings.

## How it showed

A transaction at `REPEATABLE READ` wrote something. Another client then added a code with its name, and a row with that code. The first ran `ALTER TABLE ... TYPE ... USING name_of(code)` and committed, and the new row had NULL. `ADD COLUMN ... DEFAULT name_of(1)` did the same, on plain and distributed tables, and in a `DO` block.

## Cause

PostgreSQL rewrites a table's latest rows, while the functions that it calls read the transaction's snapshot. The lock rule forbids that, but DDL is sent as needing no snapshot, and is not checked.

## Fix

After the statement, the [notes](../commands.md) tell which tables it filled, and what the expressions may read. A shard whose branch has imported a snapshot restarts the transaction if any of that changed between the snapshot and the last writer of a filled table. The next attempt locks those tables first or imports nothing, so it gets through.

My first form named the tables beforehand, and failed on any change since the snapshot. For a `DO` block that meant whatever any function reads, and `TestMigrationInOneBatchGetsThroughWritersOfAllThatItTouches` starved: a retry that begins with `LOCK` has a snapshot, and other tables go on changing.

Treating the statement as a query, as a `TRUNCATE` with a trigger now is, was the other way. On a branch that has not imported, that holds back the shard's commits for a second and then fails, so no long migration would end under load.

A new `CHECK` passed rows that fail it in the same way. So the functions in the checks and indexes of a table whose definition has changed count too.

## Cost

One restart, for a migration that follows a write in its transaction.

## Test

`TestMigrationLooksUpWhatTheTablesLastWriterCommitted` and `TestNewCheckLooksUpWhatTheTablesLastWriterCommitted` in `test/transactions`.

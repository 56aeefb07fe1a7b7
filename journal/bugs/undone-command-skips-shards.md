# A command that a block undid was tried on shard 0 alone

Found by the [generator of migrations](../commands.md#generated-migrations), once in 1,500 on seed 26132.

## How it showed

A block wrote a plain table, and changed a distributed table's column inside a `BEGIN ... EXCEPTION` that it then left by an error of its own. A row on another shard broke `NOT NULL`. PostgreSQL failed with 23502, and Sluice went on. So a block that tries a migration, to see whether it would work, could get the wrong answer.

## Cause

Only shard 0 can run a block that uses plain tables, and the others repeat the commands that it noted. The exception took the note back. The check for scans of distributed tables had already excused this one as a command's, in a counter that no rollback undoes.

## Fix

The notes also keep the count of all such scans. If that has grown by more than the scans that are not yet excused, a command was undone, and the block is refused if its commands have to be repeated. A block that all shards run is not concerned.

Repeating the undone command would be exact, but nothing that a rollback spares can carry its text.

## Cost

Such a block is refused even where every shard's rows would have passed.

## Test

`TestABlockThatTriesACommandAndUndoesIt` in `test/schema`.

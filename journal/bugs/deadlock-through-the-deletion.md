# DDL, a writer and a split's deletion waited for each other

Found by a tester, by reading, before any release had it.

## How it showed

During the deletion a transaction updated a large table, and then deleted a reference table's row, which waits for the deletion's end. `ALTER TABLE ... ADD COLUMN` waited for that transaction's lock, and the deletion queued behind the `ALTER`. After 40 s nothing had moved, and reads of the table waited too. Without the DDL the deletion took 11 s.

## Cause

DDL used to wait for the deletion with no locks. Now it may go first, and so be in the deletion's way. The search for deadlocks ended at a wait for the deletion, which is no transaction.

## Fix

Such a wait counts as one for each branch of the shard that has run DDL, and is not waiting for the deletion itself. The youngest in the cycle is retried or gets 40001, as usual.

The first attempt took the branches that claim a table's lock, and found none: while the `ALTER` waited, its branch had claimed nothing yet. So any branch that runs DDL now counts among those that may exclude readers.

## Cost

The shard does not ask which table the deletion has reached. So DDL on a finished table is also taken for a deadlock if it waits for such a writer. It would otherwise keep that table's clients waiting until the deletion is over.

## Test

`TestADeadlockThroughTheDeletionIsFound`, in `test/split`.

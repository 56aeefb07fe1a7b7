# A trigger missed the commit that its statement had waited for

**Found by** a model testing the core.

**How it showed.** One client locked an event `FOR UPDATE` and inserted the last ticket. Another's `INSERT` waited for that row through its foreign key. Its `AFTER` trigger then counted the tickets without the first one, and two of one were sold. An `UPDATE` of the locked row did the same, and so did a function that only reads, called after `FOR UPDATE` in one statement (`reading-function-misses-lock-holder`).

**Cause.** The lock rule checked a statement's own reads only if it had asked for a lock by name. Locks that come with a write counted only for later statements.

**Fix.** What a statement's code reads counts as following all the statement's locks. The first form covered only code that writes or locks, and the second [too much](trigger-restarts-for-other-rows-holder.md).

**Cost.** At `REPEATABLE READ`, such a statement restarts if a possible holder of its rows has committed since the snapshot, and what its code reads has changed.

**Test.** `TestTriggerSeesTheHolderOfItsStatementsRow` and `TestReadingFunctionSeesTheHolderOfItsStatementsRow` in `test/transactions`.

# Deferred checks missed rows that had moved

Found by a model that ran transactions across moves and migrations.

## How it showed

| A deferred foreign key, and before the commit | Result |
| --- | --- |
| Another session moved or rewrote the child of a deleted parent | Orphans |
| Another session moved the parent of a new child, under a key within a shard | A false 23503 |
| The transaction itself moved either table | Orphans, or a false 23503 |
| The transaction altered a table that its deferred trigger reads | 40001 at every try |

## Cause

A writer has no lock on a key's other table until the check runs. That then read a new file with an old snapshot, and found it empty. The test for changed tables had only those of deferred triggers, and at the commit it counted the transaction's own last DDL.

Before a move within a block, pending checks on the other table were let pass if that had been placed earlier. That holds only for a first placement.

## Fix

- A transaction notes what its deferring statements may reach. Before keys are checked, it restarts if an end of a deferrable key among those has changed. Testing all deferrable keys would have restarted every writer of a Django schema at any migration.
- Shards run a key's checks by themselves if it stays within them, and the gateway need not know of the move by then. So a move waits for the writers of such children. For other rewrites, PostgreSQL gives the same 23503.
- A move within a block gets 55006 if either table has a pending check.
- The commit compares with the transaction's own catalog, unless others' DDL has come too.

## Cost

A statement that defers a check across shards adds its tables to a set.

## Test

`TestPendingChecksMeetOthersDDL`, `TestAMoveWaitsForChecksThatShardsHaveDeferred` and `TestPendingChecksMeetOwnDDL` in `test/twins`.

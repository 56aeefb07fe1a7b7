# An INSERT did not see what the last holder of its parent had committed

Found by a model comparing the simulation's excuses with the contract, and reproduced by the model that fixed it.

## How it showed

One transaction locks a lot `FOR UPDATE` and notes in another table that it is closed. A second, with an older snapshot, inserts a bid that refers to the lot, and then looks whether the lot is closed. It saw that it was open. On PostgreSQL's default level the check of the foreign key waits for the lock, and the look that follows sees the note.

## Cause

The lock rule counted a foreign key's check as a holder of the parent's lock, but not as a taker.

## Fix

It counts as both. A search that follows such an insert in one batch waits for it, if it goes to another shard. The bounds for forgotten commits keep checks of keys apart from other locks, so that inserts do not count as each other's holders.

At first every row lock counted, and a model testing the fix got 40001 after another's `FOR KEY SHARE`, `FOR SHARE` or `FOR NO KEY UPDATE` (`child-insert-restarts-for-harmless-lock`). Those let a key's check through, so a query now says when it takes no stronger one. The same tester locked another row of a plain table, which has no shard keys to tell rows apart. So an insert of one row now names its parents, if it gives their keys as constants or parameters.

An insert that reuses the unique key of a deleted row still takes no lock under the rule. It locks no row that anybody held.

## Cost

A transaction that inserts a child can get 40001 at a later read, if another has locked a parent with the same shard key since its snapshot, `FOR UPDATE` or in stored code. Unless both name their rows, that is any parent in a plain or reference table. The main job has no foreign keys.

## Test

`TestInsertSeesTheLastHolderOfItsParent`, `TestInsertTakesOverNoLockThatLetsItsCheckThrough` and `TestInsertTakesOverOnlyTheLocksOfItsOwnParents` in `test/transactions`.

By reading, a column that is left to its domain's default seemed to pass for NULL, and so to name no parent. It does not, since the catalog counts that as the column's default, also after `ALTER DOMAIN`. `TestInsertTakesOverTheParentThatADomainsDefaultNames` keeps it so.

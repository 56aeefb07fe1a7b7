# An INSERT did not see what the last holder of its parent had committed

Found by a model comparing the simulation's excuses with the contract, and reproduced by the model that fixed it.

## How it showed

One transaction locks a lot `FOR UPDATE` and notes in another table that it is closed. A second, with an older snapshot, inserts a bid that refers to the lot, and then looks whether the lot is closed. It saw that it was open. On PostgreSQL's default level the check of the foreign key waits for the lock, and the look that follows sees the note.

## Cause

The lock rule counted a foreign key's check as a holder of the parent's lock, but not as a taker.

## Fix

It counts as both. A search that follows such an insert in one batch waits for it, if it goes to another shard. The bounds for forgotten commits keep checks of keys apart from other locks, so that inserts do not count as each other's holders.

An insert that reuses the unique key of a deleted row still takes no lock under the rule. It locks no row that anybody held.

## Cost

A transaction that inserts a child can get 40001 at a later read, if another has locked a parent with the same shard key since its snapshot. The main job has no foreign keys.

## Test

`TestInsertSeesTheLastHolderOfItsParent` in `test/transactions`.

# READ COMMITTED got 40001 for a wait on a reference table that its trigger reads

Found by a model testing the fixes to transactions.

## How it showed

An upsert waited for one row, and failed when its writer committed. Its trigger only looked up a parent in the same table.

## Cause

[The fix for differing copies](reference-copies-differ-at-read-committed.md) fails a write if a table that its code reads has changed. Here that is the target, which the awaited commit always changes.

## Fix

The target is left out of that test where the copies' rows are compared. If they then differ at READ COMMITTED, that counts as a conflict.

## Cost

At that level, code that goes by the order of its own table's rows gets 40001 each time, and not a refusal.

## Test

`TestReferenceWriteWaitsForARowThatItsTriggerMayRead` in `test/transactions`.

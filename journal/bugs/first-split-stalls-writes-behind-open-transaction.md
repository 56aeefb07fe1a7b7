# The first split held a table's writers behind an idle transaction

Found by a model testing the fix of [the first split's lost writes](undone-alter-leaves-stale-body.md), which caused it.

## How it showed

While one session was idle after an insert, `sluice split` printed nothing, and all other inserts into that table waited.

## Cause

The split now gives tables their cues, which locks them. It waited for that lock without a limit, before the seal that would have ended the idle transaction.

## Fix

The wait ends after a second, and the attempt is repeated. `Txn.SetLockTimeout` in mid-transaction had no effect there, so it is `SET LOCAL`. Sealing first would not do: the new shard must be told what to repeat before it forks.

## Cost

Such a split waits for the transaction, in place of ending it, and each attempt holds that table's writers for a second.

## Test

`TestWritersPassAFirstSplitThatWaitsForATable` in `test/split`.

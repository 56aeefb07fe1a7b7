# A block numbered old rows after it had restarted their sequence

Found by a model testing migrations. The last release has it too.

## How it showed

A block added a serial to a distributed table with rows, and restarted its sequence at 10000 for new rows. Most old rows got numbers from 10000 on, and the next row did not get 10000.

## Cause

The gateway numbered the other shards' rows when the block had ended, from the sequence as it was by then.

## Fix

Shard 0 [notes where the sequence stood](../commands.md#filling-old-rows) before the block set it, and the other shards go on from there.

Two cases cannot be made right that way. If code draws from the sequence and sets it with no DDL between, nobody saw how far it had drawn. And a `setval` that lands among the old rows' numbers may have been computed from shard 0's count alone. Both are refused once another shard takes a number that is in doubt.

## Cost

Those refusals.

## Test

`TestABlockSetsASequenceAfterItsOldRowsAreNumbered` in `test/schema`.

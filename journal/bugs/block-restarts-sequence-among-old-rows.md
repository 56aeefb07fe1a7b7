# A block restarted a sequence by shard 0's count of rows

Found by a model testing the new numbering of added columns. That change caused the duplicates; the last release also shows a block too low a count.

## How it showed

A block added a serial to a distributed table, read `last_value`, and restarted the sequence just past it, or started a new identity there. Later inserts repeated the old rows' numbers. A block that only stored `last_value` stored 25 for 60 rows.

## Cause

Shard 0 runs the whole block before the others number their rows, so the block sees shard 0's count. The [first fix](block-renumbers-after-restart.md) allowed for that after `setval`, but took DDL to hold constants only. `EXECUTE` can build it from anything.

## Fix

The statement is refused once another shard takes a number, if the block has read the sequence without drawing, or has drawn from it and then dropped it. A restart among the old rows' numbers is refused as `setval` was. A block that merely draws still works: its values are unique, though lower than some old rows' numbers.

What code does with a drawn value, or with `currval`, cannot be followed in general. Starting a different sequence from one is [refused too](block-starts-other-sequence-too-low.md).

## Cost

Those refusals.

## Test

`TestABlockLearnsNothingFromHalfASeries` in `test/schema`.

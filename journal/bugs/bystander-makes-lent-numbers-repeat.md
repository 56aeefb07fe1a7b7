# Another session's insert made a lent sequence repeat numbers

Found by a model testing the new numbering of added columns, minutes after that had landed. No release has it.

## How it showed

A transaction added a column that draws from an existing sequence, and then ran an `UPDATE` whose trigger drew from it too. One plain insert by another session meanwhile made 13,432 of 60,000 numbers duplicates.

## Cause

Two changes met. A loan had [stopped using `ALTER SEQUENCE`](held-sequence-repeats-values.md), and so relied on earlier DDL to have locked the sequence on every shard. The new numbering locks it on shard 0 alone. The bystander's dummy then moved a lent copy by 1, and not by the number of shards, which put it on another shard's values.

## Fix

A loan locks each copy itself, by giving the sequence to the owner that it already has. That writes no new file. `LOCK` does not take a sequence.

## Cost

The loan may wait up to 3 s for inserts that hold a copy and are themselves waiting for shard 0's sequence.

## Test

`TestNoBystanderDrawsFromALentCopy` in `test/schema`.

# A new column kept dummy numbers

Found by a model testing migrations. The last release has it too.

## How it showed

A new column of a distributed table had a default that draws from two sequences. One of them gave 121 different numbers to 200 rows. Three leads of the same tester were true as well. An added serial used about twice as many numbers as there were rows, and so met a `MAXVALUE` or `CHECK` that PostgreSQL passes. A `CYCLE` sequence got 2200H. A generated column that a block computed from a serial kept the dummies' results once its expression was dropped.

## Cause

Shards other than 0 filled the column with dummies, and the gateway then numbered their rows again, past the dummies. It knew of one sequence for each column, and of nothing else that had used the dummies.

## Fix

The renumbering is deleted. [Shards go on with shard 0's sequences in turn](../commands.md#filling-old-rows), so no dummy is ever stored. Each shard checks by PostgreSQL's counts of page reads that it drew from no other sequence. A block may now also use the new column in `USING`, or drop its sequence, which used to be refused.

## Cost

Shards rewrite the table one after another. A default that names one sequence and calls a function that draws from another is refused; it used to store dummies.

## Test

`TestOldRowsAreNumberedWithoutGaps`, `TestPartitionsAndTablesShareASeries` and `TestASequenceThatNumberedAColumnGoesOnInTheTransaction` in `test/schema`.

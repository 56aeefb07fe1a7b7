# A failed statement's values from a lent sequence were given again

Noted as a limit of [an earlier fix](held-sequence-repeats-values.md), and reproduced by a model from that note.

## How it showed

A transaction renamed a sequence, and called a function whose insert on shard 1 broke a check. The error's detail showed id 5. After `ROLLBACK TO`, and after a whole rollback, the next insert got 5 again.

## Cause

Shard 0 learns how far the others got only when the loan is returned, and a failed transaction can ask them nothing.

## Fix

The loan sets a savepoint of its own. After an error it rolls back to that, returns the loan, and only then lets the transaction fail. A conflict or a lost shard still ends the loan without that, as a crash may lose uncommitted draws in PostgreSQL.

That at first broke `COPY FREEZE`, which PostgreSQL refuses under a new savepoint. Such a `COPY` now gets none, so the values of one that fails may come again.

## Cost

A savepoint for each statement that has a loan.

## Test

`TestAFailedStatementsDrawsAreNotGivenAgain` and `TestACopyFreezesRowsWhileItsSequenceIsLent` in `test/schema`.

# A write by key that waited for its row got 40001 while a sequence was lent

Found by a model testing the fixes to DDL. [An earlier fix](failed-statement-repeats-lent-values.md) caused it.

## How it showed

A migration made or altered a sequence that code draws from. It then updated by primary key a row of a table with a trigger, while another transaction had that row, and got 40001.

## Cause

A loan runs its statement under a hidden savepoint. Statements inside a savepoint take no turn for their row, since a rollback would unlock the row while the turn stayed.

## Fix

The loan's savepoint does not count for that. A rollback to it is followed by the transaction's failure, which ends the turn, unless the client has a savepoint too. That one still counts.

## Cost

None.

## Test

`TestAWriteByKeyWaitsForItsRowWhileASequenceIsLent` in `test/schema`.

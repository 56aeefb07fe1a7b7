# An insert through a view needed rights on its table

Found by a model testing rights.

## How it showed

A role with rights on a view alone got 42501 when it left the shard key to its identity.

## Cause

The gateway draws the key with `sluice.nextval`, which asked for rights on the table.

## Fix

The right to insert into a view of the table will do, if the view's owner may insert into the table. Anyone can make a view, so the first alone would let anyone use up the sequence.

## Cost

None.

## Test

`TestInsertThroughAViewDrawsItsIdentity` in `test/sql`.

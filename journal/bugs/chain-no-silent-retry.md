# A transaction begun by AND CHAIN was not retried silently

Found by a model testing drivers.

## How it showed

A conflict in the first batch after `COMMIT AND CHAIN` gave 40001, though none of the transaction's results had left.

## Cause

The next transaction was opened before the checkpoint, which took the old one's results for its own.

## Fix

The checkpoint comes first, and another follows the opening.

## Cost

None.

## Test

`TestAReplayRestoresTheWholeSession` in `test/session`.

# After a failed COPY, the next transaction had an old now()

Found by a model testing drivers.

## How it showed

A connection whose `COPY` had failed while the driver was still sending stored the time of that `COPY` five seconds later, and heard no notifications meanwhile.

## Cause

The rest of the input began a batch that nothing ended. It was also kept for a replay. A sibling: all transactions of a pipeline without Sync had the time of its first message.

## Fix

Input for a `COPY` that is not running is dropped before it is kept or handled. After a transaction has ended within a batch, the next message takes a new time.

## Cost

None.

## Test

`TestAFailedCopyLeavesNothingBehind` and `TestEachTransactionOfAPipelineHasItsOwnTime` in `test/session`.

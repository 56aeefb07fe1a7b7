# One transaction used up two ids

Found by a model testing lookups.

## How it showed

A pipeline's transaction committed, and its predicted id read as `aborted`.

## Cause

After a skipped `COMMIT`, skipped writes counted as a later transaction, even once `ROLLBACK TO` had resumed the first.

## Fix

`ROLLBACK TO` forgets the skipped end. Ids of transactions that were skipped whole stay used.

## Cost

None.

## Test

`TestTransactionResumedAfterASkippedCommitUsesOneID`.

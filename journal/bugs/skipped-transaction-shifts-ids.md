# A skipped transaction used up no id

Found by a model testing pipelines.

## How it showed

Of two blocks before one Sync the first failed, so the second was skipped. The next transaction committed under the skipped one's id. Lookups were then wrong both ways.

## Cause

All that was skipped set one flag, and so counted as one transaction.

## Fix

The session follows the `BEGIN`, `COMMIT` and `ROLLBACK` that it skips, also through the batches that a failed block refuses, and moves on by as many ids as the client has sent transactions.

## Cost

None.

## Test

`TestSkippedTransactionsUseTheirIDs` in `test/session`.

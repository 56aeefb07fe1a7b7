# A lookup of a refused id failed the session's next request

Found by a model testing the fixes to sessions. Its script was lost, so the bug was reproduced from its name and the commit that it blamed.

## How it showed

pgx reported "cached plan must not change result type". The application looked the id up, read `aborted`, repeated the request, and got 40001.

## Cause

The repeated request counted as [a driver's resend](reprepare-pays-twice.md), and so had to commit under the first id too, which the lookup had fenced.

## Fix

No driver calls `sluice.transaction_outcome` by itself. A session that does has returned to its application since the refusal, so it forgets the refusal. A request with other values is [no longer taken for a resend](other-payment-commits-refused-id.md) either.

If the lookup comes from another connection and the very same request follows, that still gets 40001 once, and must. The gateway sees the same messages when a driver's silent resend is delayed in the network, its application gives up, reads `aborted` and pays again.

## Cost

None.

## Test

The case "the same after a lookup" of `TestOnlyTheSameRequestCommitsUnderARefusedID` in `test/session`.

# Another payment committed under a refused payment's id

Found by a model testing the fixes to sessions. Its script was lost, so the bug was reproduced from its name and the commit that it blamed.

## How it showed

After a column's type had changed, pgx reported "cached plan must not change result type" for a payment of 7. The next payment, of 8, committed, and the id of the first then read `committed`.

## Cause

[A resent statement commits under both ids](reprepare-pays-twice.md). The check for a resend passed over each parameter whose type had changed, since a driver spells the same value anew for it. It thus took any value for the same.

Reading the check showed two more ways in which it trusted. If the refusal came at a Describe, it knew no values at all. And it looked at one statement, so a batch that merely shared that statement with the refused one counted too.

## Fix

The session now keeps all that a transaction outside a block has bound, whether that ran, failed or was skipped, and compares the whole at the Sync. Strings are compared as they are, and numbers by their value at the coarser type's precision.

That leaves a third answer. A date cannot be compared with a time, and only 64 KiB of a request are kept. Guessing "resent" there can report a payment that never happened, and guessing "new" can make an application pay twice. So if all that can be compared is equal, the transaction fails with 40001. Both ids then read `aborted`, which is true, and the application's retry commits.

## Cost

A copy of each Bind's parameters outside blocks, up to 64 KiB for a session. One 40001 for a large or incomparable request after a change of result type.

## Test

`TestOnlyTheSameRequestCommitsUnderARefusedID` and `TestAStatementRefusedAtItsDescription` in `test/session`.

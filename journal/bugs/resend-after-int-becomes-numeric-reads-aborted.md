# A resent payment's id read aborted after its column became numeric

Found by a model testing the fixes to sessions.

## How it showed

After a column had changed from `int` to `numeric`, asyncpg sent 7.50 as 7, was refused, and silently resent 7.50. That committed, and the noted id read `aborted`.

## Cause

[The comparison of values](other-payment-commits-refused-id.md) allowed for a driver's rounding to a float, but not for its cutting to an integer.

## Fix

An integer and a fraction less than 1 apart may be one value or two, so that request gets 40001, and both ids read `aborted`.

## Cost

One 40001 in that case.

## Test

The cases with a fraction that was cut or rounded, in `TestOnlyTheSameRequestCommitsUnderARefusedID` in `test/session`.

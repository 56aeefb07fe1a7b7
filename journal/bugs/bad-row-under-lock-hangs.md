# A malformed value in a long INSERT hung inside a savepoint

Found by a model testing limits.

## How it showed

`BEGIN; LOCK t; SAVEPOINT s;` and an `INSERT` of 1,000 rows with one bad value never gave its error.

## Cause

To find the error's position, the gateway described the whole statement outside the transaction, which it took for dead. The savepoint had kept its locks. `checkDenial` asked in the same way.

## Fix

Both go through `askAfterFailure`, which waits a second for a lock at most. They then keep the first error.

## Cost

In that case the error comes a second late, and without a position.

## Test

`TestABadRowUnderOwnLockGivesItsError` in `test/session`.

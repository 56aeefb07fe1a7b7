# A test's role had rights from another test

Found by a model running the schema tests.

## How it showed

`TestARoleWithoutRightsCannotHoldUpDDL` passed by itself. With the rest of its package, its role's `ALTER ROLE ... SET` succeeded in a transaction block, and the next DDL waited until its timeout.

## Cause

An earlier test of the shared cluster had granted `CREATE` on its schema to `PUBLIC`. Every role then had a right to DDL, so Sluice was right to let it keep the schema's lock. Putting that grant back and running just the two tests gave the same failure.

A `SECURITY DEFINER` function that a test leaves behind was suspected too, and is not a cause. It counts only for code that calls DDL or runs dynamic SQL, and 60 runs beside such a function passed.

## Fix

The grant names its roles, and the test has a cluster of its own, so that no later test can do the same. Its statements and expected answers are unchanged.

## Cost

The start of one more cluster.

## Test

The test itself.

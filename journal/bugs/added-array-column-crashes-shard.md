# A new array column crashed PostgreSQL

Found by a model testing migrations. An earlier fix since the last release caused it.

## How it showed

`ADD COLUMN ... date[] DEFAULT ARRAY[CURRENT_DATE]` on a distributed table failed with 22P02. If such a default gave an empty array, PostgreSQL died of SIGSEGV, and again at each silent retry. Other sessions lost their transactions.

## Cause

PostgreSQL keeps the old rows' value in an array of one element. The gateway spelled that as `ARRAY[v]`. For an array `v` this adds a dimension, and for an empty one it gives an array with no element, whose first the relation cache then read.

## Fix

The gateway sends the value alone, and `sluice.set_missing_value` quotes it as the single element. So no input can give the array another shape. A NULL is stored by `UPDATE`, and so is a value of a user's type, which used to be refused.

## Cost

None.

## Test

`TestOldRowsGetOneArrayOfTimes` in `test/schema`.

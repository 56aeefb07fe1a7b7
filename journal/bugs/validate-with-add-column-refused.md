# Validating a key beside a new column was refused

Found by a model testing migrations. An earlier fix since the last release caused it.

## How it showed

One `ALTER TABLE` added a column and validated a foreign key to a partitioned distributed table. It got 0A000, for computing a column's values from a partition's rows.

## Cause

`sluice.check_sources` excuses scans of the tables in a foreign key that the command changed. The validation scans the partitions, which that key's row does not name.

## Fix

A table is also excused if one of its ancestors is.

## Cost

None.

## Test

`TestValidatingAKeyToPartitionsComputesNoValue` in `test/schema`.

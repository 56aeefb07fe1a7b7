# Adding a column to a reference table failed on its old rows

Found by a model testing migrations. An earlier fix since the last release caused it.

## How it showed

`ADD COLUMN ... DEFAULT now()` on a reference table got 23514 if an old row broke a `NOT VALID` check, or had outlived a check on the time. It got 42501 if the owner had revoked its own `DELETE`.

## Cause

For any default that is no literal, the gateway now replaces the other shards' rows by shard 0's. It did so by an ordinary `DELETE` and `COPY`, which test rights and checks.

## Fix

While rows are only copied, `sluice.quiet_table` switches the table's checks off, as it already did its triggers, and gives the owner all rights. Shard 0 has tested the new checks on those same rows. Skipping the copy for harmless defaults would have left the failure for `gen_random_uuid()` and for changes of type. The same switch covers the rows that move when a table is distributed.

## Cost

None beyond the copy.

## Test

`TestAReferenceTablesOldRowsNeedNotPassItsChecksAgain` in `test/schema`.

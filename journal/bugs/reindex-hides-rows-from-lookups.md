# After `REINDEX`, an open transaction missed rows by their global key

Found by a model testing the change that made `REINDEX` rebuild such keys, which caused it.

## How it showed

Another session ran `REINDEX TABLE`. An open transaction then found no row for 19 of 30 values, and its updates changed nothing.

## Cause

The entries are made anew in a new table, which an older snapshot finds empty. Nothing in the table's description had changed, so nothing restarted that transaction.

## Fix

A table's fingerprint covers the OIDs of its tables of entries. That also covers the rebuild after an enum's value is renamed.

## Cost

`REINDEX` of such a table restarts the open `REPEATABLE READ` transactions that go on to use it.

## Test

`TestASnapshotFromBeforeAReindexMissesNoRow` in `test/globalkeys`.

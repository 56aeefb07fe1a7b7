# A long commit record condemned sound members

Found by a model testing failovers and disks.

## How it showed

A transaction with 2.2 million subtransactions was in doubt during a checkpoint. Two members then called themselves damaged.

## Cause

The search for the record that explains a removed two-phase file gave `pg_waldump` two segments, and this record spans three.

## Fix

The search follows the lengths in the later segments' first pages to the record's end.

## Cost

None.

## Test

`TestSearchOfTheWALFindsARecordOfManySegments`.

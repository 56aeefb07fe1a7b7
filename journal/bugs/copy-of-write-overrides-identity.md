# COPY of a write overrode an identity

Found by a model running PostgreSQL's and Citus's test suites.

## How it showed

`COPY (INSERT ...)` and `COPY (UPDATE ...)` stored a given value in a `GENERATED ALWAYS` column.

## Cause

Only shard 0 knows identities, so it describes such a write first. Describing a COPY does not analyze its query.

## Fix

Such a COPY is always planned as steps, and shard 0 describes `EXPLAIN` of the write.

## Cost

One more description when it is planned.

## Test

`test/sql/testdata/copied_writes.sql`.

# VACUUM FULL failed beside a concurrent build or drop of an index

Found by a model testing the fixes to DDL.

## How it showed

`VACUUM FULL`, `CLUSTER` and `REINDEX` now and then got XX000, "tuple concurrently updated". Nothing was lost.

## Cause

The transaction that publishes or retires an index updates the table's row in `pg_class`, so that backends read its indexes again. It had no lock on the table.

## Fix

It first locks the table in `ROW EXCLUSIVE` mode, the weakest that excludes all three. PostgreSQL's own `SHARE UPDATE EXCLUSIVE` would wait for a plain `VACUUM` while it holds up all other DDL.

## Cost

That transaction waits for a holder of `SHARE` or a stronger lock, and other DDL waits behind it.

## Test

`TestVacuumFullWaitsForAnIndexToBePublished` in `test/schema`.

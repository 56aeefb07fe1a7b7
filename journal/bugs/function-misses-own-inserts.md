# A function missed the rows that its own INSERT had stored

Found by a model reproducing what the journal had admitted.

## How it showed

`INSERT INTO lines SELECT k, next_no(k) FROM source ORDER BY k` gave every line of a key the same number.

## Cause

A sorted source is gathered, so all its rows were evaluated before any was stored. On PostgreSQL a volatile function sees the rows before its own.

## Fix

Such a function reads only its own shard, so each shard now sorts and inserts its own rows. Where rows must be gathered, as for `RETURNING`, a serial column or a reference table, the insert is refused. So is a `COPY` whose default would do that in a reference table.

## Cost

The refusal goes by tables. It also stops an insert whose rows all have different keys, which was right.

## Test

`test/sql/testdata/far_defaults.sql`, and `TestCopyRunsCodeWhereItsRowsAre` in `test/sql`.

# A default and a function in one row got each other's values

Found by a model reproducing what the journal had admitted.

## How it showed

`INSERT INTO t (k, b) VALUES (1, draw())` gave the serial column `a` the later value, where PostgreSQL goes by the order of the columns.

## Cause

The defaults were drawn with the row's values only if `nextval` was in the statement's own text.

## Fix

Any function that may draw counts.

## Cost

None.

## Test

`test/sql/testdata/far_defaults.sql`.

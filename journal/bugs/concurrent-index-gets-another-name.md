# An unnamed concurrent index got another name than in PostgreSQL

Noted by a model testing the fixes to schema changes.

## How it showed

`CREATE INDEX CONCURRENTLY ON d (lower(v))` made `d_expr_idx`, where PostgreSQL and a plain `CREATE INDEX` make `d_lower_idx`. A later migration that drops the index by that name would fail.

## Cause

The gateway names such an index itself, since shards build it under a passing name. It called every expression `expr`, numbered no repeated column, and cut a long name at its end.

## Fix

It follows PostgreSQL's three rules: an expression is named as in a select list, a repeated name gets a number, and the longer of the table's and the columns' parts is cut first.

## Cost

None. Indexes that exist keep their names.

## Test

`TestAConcurrentIndexGetsTheNameThatAnyOtherWould` in `test/schema`.

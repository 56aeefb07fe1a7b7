# A gathered table's whole row became an anonymous record

Found by a model testing SQL.

## How it showed

In a join off the shard key, `pg_typeof(i)` gave `record`, also in a polymorphic function. `i::text` passed over a user's cast, and `f(i)` took another overload. Under `items i (id, c, p)`, `to_jsonb(i)` had the alias's keys. `jsonb_populate_record(i, ...)` neither rounded nor padded. So it was for a view that was taken apart, and for the source of a `MERGE`.

## Cause

A subquery takes the place of a gathered table, and the whole row of a subquery has no type. Only a result column that changed its type was noticed, and refused.

## Fix

If the steps have replaced a table or view whose row the statement uses as a value, it is planned again with each such use cast to the row's type (`plan/wholerows.go`). `to_jsonb(i)` and its kin need no cast without an alias for the columns. A whole row can now be a result column too.

Casting in `replaceTable` was weighed, but by then the uses may have moved to another step's tree. Casting every whole row beforehand would hide it from a function that is routed by its row, and take views apart needlessly.

At first the guard for `'now'` took that cast for one of text, so that a row with a time was refused beside a view.

## Cost

Such a statement is planned twice. Behind a view a function takes the cast's place, since the reader [may lack `USAGE` on the table's schema](view-over-private-schema-is-refused.md).

## Test

`whole_rows.sql` in `test/sql`.

# A tsquery was regrouped between shards

Found by a model looking for siblings of [the lost XML declaration](stored-xml-loses-its-declaration.md).

## How it showed

`a & (b & c)` became `(a & b) & c` when it was gathered, moved, or copied by `create_distributed_table`. That matches the same documents, but is not equal, and it was stored so.

## Cause

Values travel as their type's output, and that of `tsquery` leaves out those parentheses.

## Fix

`sluice.spell_query` writes the text from the binary form, with all the parentheses that it needs, unless the plain output reads back as the same value. It is used wherever `xml` is spelled, in arrays and rows too. Both are now also spelled in the defaults that `COPY` computes, and in an `INSERT`'s rows under another `DateStyle`.

The wrong guess was that the receiver would have to read the binary form, which SQL cannot. The sender can take it apart.

## Cost

A call of that function for each such value.

## Still open

`tsquery-constant-is-regrouped`: Sluice gets a default or a view's definition from PostgreSQL as text, in which a constant has lost its parentheses already. So it has in a dump. The grouping is only in the stored tree's raw bytes, whose layout is internal, and reading those was not tried.

## Test

`text_search_queries.sql` in `test/sql`. `TestCopyKeepsTheGroupsOfAComputedDefault` also shows what is open.

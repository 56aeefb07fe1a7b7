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

## Constants

`tsquery-constant-is-regrouped`: Sluice gets a default or a view's definition from PostgreSQL as text, in which a constant has lost its parentheses already. So it has in a dump. The grouping is only in the stored tree's raw bytes, whose layout is internal, and reading those was not tried.

Such text is printed again in half a dozen places, but all of it passes through `scope.KeepBindings`. That puts a doubtful constant in a call which raises 0A000. So only a statement that would compute the reprinted constant is refused. One that leaves the default or view to its shards is not, nor one that does not select that column.

Refusing every constant with two operators was the first plan. Only a repeated `&` or `|` can be grouped in two ways, and both ways match the same documents, so the others pass, as does an operand of `@@`.

## Test

`text_search_queries.sql` and `TestAStoredTsqueryConstantIsNeverRegrouped` in `test/sql`.

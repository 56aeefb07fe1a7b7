# A move rebuilt indexes from their printed text

Found by models that moved tables with many kinds of indexes, and that read what the code assumes of PostgreSQL.

## How it showed

| Index | Result |
| --- | --- |
| A simple `CASE` on `citext` | The move succeeded, and the index then found 0 of 10 rows. |
| `WHERE status IN (...)` on a `varchar`, `BETWEEN` beside another condition, `NULLIF` on `citext` | 55006, after all rows had been copied |
| A function of the whole row | 42P01 |
| An operator class in a schema that the owner may not use | 42501 |
| An SQL function that names another without its schema | 42883 |
| `UNIQUE (lower(email))` | 22004 |
| Any, after a cancelled `REINDEX CONCURRENTLY` | 23505, after the copy |

## Cause

The twin's indexes were made by running `pg_get_indexdef` again, and were paired with the table's by their printed expressions. Printing is not reversible. A simple `CASE` is printed without its operator, so two different indexes print alike, and a list that is parsed again prints differently.

The last two rows had causes of their own. `key_finder` formatted an expression's missing name. And the swap gave one name to both indexes of the table of large values.

## Fix

The index's rows in the catalogs are copied, and the swap compares the trees. Functions run under their writers' path. [Indexes and paths](../index-copies.md) has the options.

## Cost

An index that calls a user's function is filled row by row, and not by a sort. The figures are on that page.

## Test

`TestDrawnIndexesFindWhatScansDo`, `TestAnIndexMayUseASchemaThatItsOwnerMayNot` and `TestATableMovesAfterACancelledReindex` in `test/twins`.

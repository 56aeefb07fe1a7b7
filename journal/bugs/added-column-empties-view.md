# A view read another column after its table's columns had changed

Found by two models, one that ran migrations and one that read what the code assumes of PostgreSQL.

## How it showed

After `ADD COLUMN`, a view with `USING` joined on the new column, and lost its rows. After one column or field was dropped and another added, views, functions and `REFRESH` summed the wrong one. A stored `ROW(...)::type` was refused once its type had gained a field.

## Cause

The gateway runs the text that PostgreSQL printed when the object was described. That text depends on all columns of what the object uses. Aliases and rows go by position, and a name in `USING` gets aliases once it is ambiguous. Other objects were described again only if they spelled a name that had changed.

## Fix

When the description of a row type changes, shard 0 follows `pg_depend` from it and from its relation, through arrays, domains, columns and functions. It describes again all that it reaches and that has a query or an expression. This goes by what has changed, and not by the statement, so it covers blocks, `CASCADE`, renames and `CREATE OR REPLACE VIEW`. An upgrade describes everything anew.

## Cost

About 2 ms for each such object. `ADD COLUMN` on a table with 50 views took 157 ms, where it had taken 24. With none it took 44 and 39 ms. Those are medians of eleven, on two shards and a crowded machine. A view with a join took 25 ms on an overloaded one, which is listed as `views-slow-column-changes`.

## Test

`reshaped.sql` in `test/sql`, and two more kinds of view in `test/incremental`.

# REFRESH emptied a view whose WITH query had its name

Found by a model testing the operator's tools.

## How it showed

`CREATE MATERIALIZED VIEW totals AS WITH totals AS (...) TABLE totals` was empty after every `REFRESH`. `CREATE TABLE report.orders AS WITH orders AS (...) TABLE orders` stored all rows of `public.orders`.

In the same code, `FOR UPDATE OF` a table of the new one's name got 42601, a write in `WITH` was refused, and a function that reads the view saw it empty during a refresh.

## Cause

Such a table is made empty, and then filled by an `INSERT`. So that it hides no table further along the search path, each use of its name in the query got a schema, whether or not it meant a table.

## Fix

`tree.TablesNamed` follows the scopes of `WITH`, leaves out `FOR UPDATE OF`, and includes the targets of writes. A `WITH` that writes goes before the `INSERT`. A view that reads itself through a function gets PostgreSQL's own `REFRESH`, or 0A000 if it needs several shards.

Code is taken to use every table of a name. So across shards that refusal is left out if another table has the view's name, which is the likelier one to be meant.

## Cost

None, but for that refusal.

## Test

`reprinted.sql` in `test/sql`.

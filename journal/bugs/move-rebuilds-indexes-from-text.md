# Some indexes keep a table from changing its placement

**This bug is open.** Found by a model that moved tables with many kinds of indexes.

## How it shows

```sql
CREATE TABLE people (id int, first text, last text);
CREATE FUNCTION full_name(people) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT $1.first || ' ' || $1.last$$;
CREATE INDEX ON people (full_name(people));
SELECT create_distributed_table_concurrently('people', 'id');  -- 42P01: missing FROM-clause entry for table "people"
```

A move also gets 42501 if the table's owner has no `USAGE` on the schema of an index's operator class or function. That happens when one role makes an index with `ext.gin_trgm_ops`, and then gives the table to another.

Both come before any row is copied, and the table stays as it was. `create_distributed_table` takes these tables, which then cannot be placed anew. The move succeeds once the index is dropped, or the right is granted.

## Cause

`pg_sluice.make_twin` runs the text of each index on the twin, as the table's owner. The names in it are looked up again, with that role's rights. A whole row is named by its table, and the twin has another name and another row type.

## Fix

None yet. Copying the index's rows in the catalogs would look up no name. A whole row would still have to be converted to the table's type.

# A variable with a cast gave its column another name

Found by a model testing stored code across shards.

**How it showed.** `to_jsonb` of `SELECT since::date, until::date` had the one key `date`. `(n)` in a select list was a syntax error.

**Cause.** A variable becomes a parameter, which has no name. `AS` was added only for a bare variable, and right behind it.

**Fix.** `routine/labels.go` follows PostgreSQL's rule through casts, collations, subscripts and `ELSE`, and puts `AS` at the item's end.

**Test.** `test/sql/testdata/calling_names.sql`.

**Cost and what is left.** None is known.

# `RETURNING old.x` failed in a call

Found by a model that tried what is new in PostgreSQL 18.

**How it showed.** 42P01, always in a `DO` block and at times in a function.

**Cause.** A waiting backend cannot describe a write, so it selects the `RETURNING` list. That has no `old` or `new`.

**Fix.** The list is selected one level below two more copies of the table, with those names. Putting the table's name in their place would have failed under a subquery that reuses it.

**Test.** `returning_rows.sql` in `test/sql`, on 18.

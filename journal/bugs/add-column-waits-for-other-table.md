# A change of columns waits for another table's lock

Found by a model that tested migrations. It came with the fix of [views that read another column](added-column-empties-view.md).

**How it showed.** While a job held `LOCK TABLE prices`, `ALTER TABLE orders ADD COLUMN` waited for it if a view joined the two, and kept `orders` locked meanwhile. Under 300 views it took 8 s.

**Cause.** Every view of the table was printed again, and `pg_get_viewdef` locks all of a view's tables.

**Fix.** A view is printed again only if its stored tree has something that goes by position or by all names: `USING`, a join's alias, a list of aliases, a function in `FROM`, a whole row, or a use of the changed type. Reading the tree takes no lock. Renames were already followed by name. `test/incremental` compares such descriptions with fresh ones.

**Still open** as `views-slow-column-changes`, for the views that have one of those.

**Tests.** `TestAChangeOfColumnsPassesALockOnAViewsOtherTable`, and the end of `reshaped.sql`.

# OVERRIDING USER VALUE named the wrong row

**Found by** a model testing the names that statements give to rows.

**How it showed.** Beside `INSERT ... OVERRIDING USER VALUE VALUES (9, 1) ON CONFLICT (id) DO UPDATE` on a plain table, a `REPEATABLE READ` transaction read row 1 twice and got two values.

**Cause.** The planner named the row by the 9, which PostgreSQL ignores. So the commit seemed not to concern row 1. The parent of a foreign key was named in the same way.

**Fix.** Such an `INSERT` names no row and no parent.

**Cost.** It takes no turn for its row.

**Test.** `TestAnIgnoredValueNamesNoRow` in `test/transactions`.

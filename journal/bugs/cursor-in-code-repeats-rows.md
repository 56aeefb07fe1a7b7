# A locking cursor in stored code returns a row that the code has written

**This is open for a role that may not read all of the table.** Found by a model testing the [fix for tables with keys](cursor-in-code-locks-all-rows.md).

**How it showed.** A loop over a view with `FOR UPDATE` updated all rows at its first, and was then given the other seven. PostgreSQL skips them.

**Cause.** As each row is fetched, a call asks whether it is still the version that was listed. That needed the table's own name in the query, and a primary key. Reference tables and joins across shards went without too.

**Fix** (`plan/recheck.go`).

| Query | How its row is found again |
| --- | --- |
| No key, a collated key, or heirs | By shard key, table and `ctid`. A locked row keeps its place unless this transaction writes it. `FOR KEY SHARE` at `READ COMMITTED` still needs a key, since others may update such a row. |
| A view or subquery | The view's definition takes its place, and each level gets further columns. The role must have the rights to both the view and its tables. |
| A reference table | Wrongly thought impossible. A query that names `ctid` reads shard 0's copy, each time. |
| A join across shards | A gathered table may take its `ctid` along for this purpose. Who wrote the row is asked in a subquery, on its own shard. |

A sorted view under another sort must not be checked: PostgreSQL locks its rows before it returns the first, and skips none.

**What is left.** `ctid` takes the right to the whole table. Reading it with the rights of the view's owner, as a view that is taken apart does, goes through a function that can neither lock nor give system columns, and would serve no role with rights on some columns. A refusal would stop every loop that only updates its own row, which is right today.

**Cost.** One call for each row and locked table, as for tables with keys.

**Tests.** The end of `test/sql/testdata/rewritten_rows.sql`, and `TestACursorOnAViewNeedsTheRightToIt` in `test/calls`. `TestACursorOnAViewOfAClosedTable` is expected to fail.

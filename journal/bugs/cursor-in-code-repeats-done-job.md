# A locking cursor returned rows that its code had updated

Found by a model following up a reading of the code.

**How it showed.** A function settled all of an account's bills at the first of them, in a loop over a `FOR UPDATE` cursor. It made six payouts for two.

**Cause.** PostgreSQL skips a row that its own transaction has written since the query began. A call locked all rows at once, or each by its key, which finds the new version.

**Fix.** If the code may write a locked table, the listing also takes each row's `ctid`, and the late lock skips a row of the transaction's own that lies elsewhere. Rows are then locked one at a time. That takes the right to the whole table, which is asked first. With it, a query now locks late even if it does not use its table's key. `xmin` and `cmin` would not do: a write that is rolled back changes `cmin`.

A query that cannot lock late, such as one with an outer join or `WITH`, takes its locks at once and also gives each row's key and place. A call for each fetched row then asks only whether that version is still there. Such rows still come from a view, a join across shards, a reference table or a table without a key, and for a role that may read only some columns.

**Cost.** One more call for each row of such a loop; see [the timings](../statement-triggers.md#cost). A loop over an outer join takes 35 ms in place of 19 for 10 rows, and 605 in place of 354 for 300.

**Test.** `rewritten_rows.sql` in `test/sql`. `TestACursorOnAViewSkipsRewrittenRows` shows what is left.

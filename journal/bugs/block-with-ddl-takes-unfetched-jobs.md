# A loop in code with DDL fetched rows ahead

Found by a model following up a reading of the code.

**How it showed.** A `DO` block with `CREATE TABLE IF NOT EXISTS` left its loop at the third job, and ten jobs were deleted.

**Cause.** [Loops do their own fetching](lone-block-runs-loop-ten-rows-ahead.md) only in code without DDL.

**Fix.** Blocks and procedures with DDL get the same loops. Their cursors are closed wherever PostgreSQL's would be, so later DDL on the query's table still passes.

**Cost.** As for other such loops.

**Test.** `lone_loops.sql` in `test/sql`.

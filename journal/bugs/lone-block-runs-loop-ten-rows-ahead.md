# A loop in a lone `DO` or `CALL` fetched rows ahead

Found by a model testing the fixes to stored code.

**How it showed.** A procedure left a loop over `SELECT take(id) FROM jobs` at the third row, and ten jobs were deleted. Only plain tables were needed. A loop over a declared cursor did the same in code that calls. Where the query was a call, both got 0A000.

**Cause.** PL/pgSQL fetches 10 and then 50 rows ahead, unless its code may commit or the loop is over a declared cursor. On a shard no code may commit, and code that calls has its cursors' queries in their place.

**Fix.** Where its query could tell, such a loop reads a cursor (`routine/loops.go`). It fetches one row at a time, or 10 and then 50 if PostgreSQL would. The gateway tells the shard whether the statement is a lone `CALL` or `DO`. A second cursor holds the fetched rows, because a plain `FETCH` would set `FOUND`, and clear the targets at the end. Two forms of each loop would have lost the lines' numbers.

**Tests.** `lone_loops.sql` and `calling_fetches.sql` in `test/sql`. The reference at first fetched ahead too, since the audit of claims runs statements in a transaction block. Scripts now have `lone:` for that.

**Cost and what is left.** Such a loop over 10,000 rows takes 0.13 s in place of 0.05 s. A procedure that another calls from an exception block, or from under `SECURITY DEFINER` or a `SET` clause, fetches only the rows that it uses, where PostgreSQL fetches ahead.

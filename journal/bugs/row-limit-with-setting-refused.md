# A row limit is refused when the query's function makes a setting

**Still open.** It loses nothing: the transaction fails whole. The last release runs the query.

**Found by** a model trying to break recent fixes.

**How it shows.** A driver sends `Execute` with a row limit, as `fetchrow` does, for `SELECT claim(id) FROM jobs ORDER BY 1` on one shard. `DISTINCT` and `GROUP BY` do the same. If the function writes and also calls `set_config`, the client gets a row and then 0A000.

**Cause.** Since [the fix for groups](row-limit-with-groups-runs-all-writes.md), such a query runs as a cursor on its shard, so that PostgreSQL's plan decides how many calls are made. `canDeclare` allows no cursor for a query that makes settings, because the session takes settings over only once.

**What to try.** Take the settings over after each fetch. Or run the query to its end, as before, where a sort by the function's result makes all calls come before the first row. Neither has been tried.

**Test.** `TestARowLimitOnASortedFunctionThatMakesASetting` in `test/transactions`.

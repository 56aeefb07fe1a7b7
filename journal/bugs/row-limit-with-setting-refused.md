# A row limit was refused when the query's function made a setting

**Found by** a model trying to break recent fixes.

**How it showed.** A driver sent `Execute` with a row limit, as `fetchrow` does, for `SELECT claim(id) FROM jobs ORDER BY 1` on one shard. If the function wrote and also called `set_config`, the client got a row and then 0A000.

**Cause.** Since [the fix for groups](row-limit-with-groups-runs-all-writes.md), such a query runs as a cursor on its shard. No cursor was allowed for a query that makes settings, because the session took settings over only once.

**Fix.** It takes them over whenever such a cursor has run: after `DECLARE`, each `Execute`, `FETCH` and `MOVE`, and when `WITH HOLD` runs it to its end.

**Cost.** One or two round trips for each fetch of such a query.

**Tests.** `TestARowLimitOnASortedFunctionThatMakesASetting` in `test/transactions`, and `TestSettingsAreTakenOverAfterEachFetch` in `test/session`.

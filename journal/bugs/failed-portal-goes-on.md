# A portal went on after an error, or ran its query twice

Found by three models, testing cursors, drivers and failovers.

**How it showed.**

- A held cursor's `FETCH` timed out while shard 0 converted its rows. The export ended well, with 800 rows of 1,000.
- A `FETCH BACKWARD` ran out of room. After `ROLLBACK TO`, the cursor was at its end.
- A portal whose first `Execute` had failed then gave no rows, and success.
- A `SCROLL` cursor that had moved back to its start ran its query again for a fetch in binary, so pages repeated and skipped rows.

**Cause.** A portal had no failed state, and "has given no row" was read from its position.

**Fix.** Any error in starting or reading a portal fails it, and it gives 55000 from then on, as in PostgreSQL. Only a refusal that leaves it in its place does not, since the hint is to set a setting back and fetch again. A silent retry restores the portal, and so clears the mark. A query starts again for another format only if nothing of it has been given or counted.

Three neighbours had the same mistake. A portal whose `Execute` was skipped behind an error counted as finished. One whose rows could not be moved into the budget, for another statement's sake, lost some. And nothing but the shards' own rules kept a statement that had given rows from being planned and run again for a new schema. It now restarts its transaction.

Putting a held cursor back in its place would let the fetch be repeated. But some of its rows may have reached the client before the error, and would come twice.

**Cost.** None.

**Tests.** `TestAScrollCursorRunsItsQueryOnce`, `TestACursorThatHasLostRowsStaysFailed` and two scripts of `TestProtocolMatchesPostgres`, in `test/session`.

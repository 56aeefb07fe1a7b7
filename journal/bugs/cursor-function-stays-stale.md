# A cursor's volatile function misses later commits

**Found by** a model checking promises against the known issues, from which it had been dropped.

**How it showed.** At `READ COMMITTED`, a function in a cursor gave 10 after another session had committed 20.

**Cause.** A cursor's rows are computed ahead, by one snapshot.

**Still open.** PostgreSQL scans by the cursor's snapshot, and gives the function a new one at each fetch. Only its own cursors can do that, and those [made five worse bugs](cursor-mixes-settings.md). A refusal after any commit on the function's tables would stop exports that work, since functions are volatile by default. The rows are right for the moment at which the cursor was opened.

**Two more tries.** One was dropped when a model testing it found that `ANALYZE` ended open cursors with 40001, that a cursor with `OFFSET` got 0A000 after `SET search_path`, and that a replaced function mixed its bodies in one cursor.

The other is [a patch](../variants/cursor-on-one-shard.patch) of ten lines. It gives a query for one shard the cursor of PostgreSQL's own that a locking query has, and the function then gave 20. But 96 idle cursors had the shard refuse the next transaction with 53300, another session's `CREATE TABLE` ended a cursor with 40001, and `TRUNCATE` after `CLOSE` got 55006. The last two could be mended. The first cannot, since only a live backend keeps a scan's snapshot while its functions take new ones. Cursors across shards would also have stayed as they are.

**Test.** `TestWhatACursorWithAVolatileFunctionOutlasts` has those cases, for the next try. `TestACursorsVolatileFunctionSeesLaterCommits` in `test/lockrule` is expected to fail.

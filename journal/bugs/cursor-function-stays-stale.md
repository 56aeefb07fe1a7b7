# A cursor's volatile function misses later commits

**Found by** a model checking promises against the known issues, from which it had been dropped.

**How it showed.** At `READ COMMITTED`, a function in a cursor gave 10 after another session had committed 20.

**Cause.** A cursor's rows are computed ahead, by one snapshot.

**Still open.** PostgreSQL scans by the cursor's snapshot, and gives the function a new one at each fetch. Only its own cursors can do that, and those [made five worse bugs](cursor-mixes-settings.md). A refusal after any commit on the function's tables would stop exports that work, since functions are volatile by default. The rows are right for the moment at which the cursor was opened.

**Test.** `TestACursorsVolatileFunctionSeesLaterCommits` in `test/lockrule` is expected to fail.

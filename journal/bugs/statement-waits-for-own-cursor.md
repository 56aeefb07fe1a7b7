# A short statement waits for its own session's slow cursor

**Still open.** It loses nothing and answers nothing wrongly.

**Found by** a model testing cursors.

**How it shows.** A transaction writes on a shard, declares a cursor there that takes 11 s to read whole, and fetches one row. Its next lookup on that shard takes 11 s, or passes its `statement_timeout`. A cursor that was declared before the write holds nothing up.

**Cause.** Only the transaction's own backend sees its writes, so the cursor's query runs there, as one statement. The backend is free only when all its rows are in the buffer.

**Not tried.** Cursors that lock rows already are cursors on the shard, and others could be. But those read one shard after another and cannot be merged, and each `FETCH` would cost a round trip.

**Test.** `TestAShortStatementBesideOwnSlowCursor` in `test/session` is expected to fail.

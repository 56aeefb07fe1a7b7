# A draw got a lock timeout that nobody had set

**Found by** `sluice verify`, once in 2.2 million transactions.

**How it shows.** A read that may call `nextval` returned its row on shard 0, and then 55P03, beside other sessions' DDL.

**Cause.** `sluice.drawn_pages` follows each draw there. It waits only 1 ms for a sequence's lock, and catches that error. But the timeout was set for the whole function, which also locks catalogs outside the handler, and vacuum locks a catalog to shorten it. Locking `pg_sequence` by hand gives the same error. The run's logs do not say which lock it was.

**Fix.** The timeout is set only within the handler's block.

**Test.** `TestADrawWaitsForALockedCatalog` in `test/commit`.

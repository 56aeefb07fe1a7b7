# A transaction that had made a slot waited for itself

**Found by** a model testing the import and the feed.

**How it showed.** `pg_current_wal_lsn()` never returned, and the feed waited with it.

**Cause.** Making a slot locks the log's head, and a position takes a round in another transaction.

**Fix.** A transaction's second request for a position waits for 10 s at most. No right position exists while it keeps the head.

**Cost.** 55P03 where PostgreSQL answers, and also if the feed is that slow for another reason.

**Test.** `TestATransactionDoesNotWaitForItsOwnSlot` in `test/feed`.

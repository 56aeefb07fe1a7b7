# Ordered locks make others skip rows

**This is open for a row that is taken at the same instant.** Found by a model following up a reading of the code.

**How it shows.** `ORDER BY ... FOR UPDATE` across shards locks later rows for a moment before it waits for an earlier one, so another's `SKIP LOCKED` or `NOWAIT` can miss them.

**Cause.** It tries many rows at once, with `NOWAIT`, which [saves many round trips](../ordered-locks.md).

**Fix.** The first row is now locked by itself. Rivals for the same rows meet there, so they make no tries in vain. That costs one round trip: on a crowded machine 10 rows took 6 ms in place of 4, and 1,000 took 12 in place of 10.

**The second fix.** Before each try, the same query runs without its locks and gives the rows whose `xmax` seems to be running (`1_held_rows.sql`). The try stops ahead of the first. This had been turned down because SQL cannot tell a multixact from an xid. But both readings can be asked, and a wrong yes only costs time.

It did cost time: a transaction's own savepoints look like strangers, so locking 1,000 rows a second time took 3.3 s in place of 20 ms. Now a holder that has let the query lock one row is ignored for the rest, which also serves locks that do not conflict. That took 84 ms. A first locking of 1,000 rows takes 39 ms in place of 16, and 10 rows take 21 for 23 (best of five, on a machine at five times its capacity).

**What is left.** A row can be taken between the look and the try, and in a join only one table is looked at. Only locking in order closes that, and 1,000 rows then took 1,371 ms in place of 28.

**Test.** `TestOrderedLocksTouchNoRowBehindAHeldOne` in `test/sql`.

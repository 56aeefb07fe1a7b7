# Ordered locks make others skip rows

**This is open unless the held row is the first.** Found by a model following up a reading of the code.

**How it shows.** `ORDER BY ... FOR UPDATE` across shards locks later rows for a moment before it waits for an earlier one, so another's `SKIP LOCKED` or `NOWAIT` can miss them.

**Cause.** It tries many rows at once, with `NOWAIT`, which [saves many round trips](../ordered-locks.md).

**Fix.** The first row is now locked by itself. Rivals for the same rows meet there, so they make no tries in vain. That costs one round trip: on a crowded machine 10 rows took 6 ms in place of 4, and 1,000 took 12 in place of 10.

| Not built | Why not |
| --- | --- |
| Always lock in order | 1,000 rows took 1,371 ms in place of 28. |
| List each row's `xmax`, and try only up to the first that seems held | SQL cannot tell a multixact from an xid, so shared locks would be missed. After a wait the list would be stale, and a row can be taken between the list and the try. |

**Test.** `TestOrderedLocksTouchNoRowBehindAHeldOne` in `test/sql`, whose second half is expected to fail.

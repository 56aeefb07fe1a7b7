# Rows could swap parts of ranges

**Found by** a model reviewing the feed.

**How it showed.** Two bookings on different shards each took a part of the other's time. PostgreSQL gives 23P01. Sluice committed rows that keep the constraint, but that a subscriber cannot reach one by one.

**Cause.** The [test for swaps](swap-stops-subscriber.md) compared hashes, so it saw only equal ranges.

**Fix.** The feed's search for overlaps is now package `span`. In the test for swaps, a row takes from all whose old ranges it overlaps. That holds for global keys, and for rows that change shards under a constraint with the shard key.

**A sibling.** `SET place = place % 30 + 1` on the shard key went round by way of rows that stayed on their shards, and which nothing noted. They are now noted with the moving ones, and only tested.

**Rejected.** Sending such a statement as deletes and then inserts. It would accept what PostgreSQL refuses, a subscriber would lose its own further columns, and a publication may leave out either action.

**Cost.** A statement that replaces ranges of a global key has them parsed. Past about 350,000 only equal ones are compared, so no statement meets a new limit. In single runs on a busy machine, shifting 10,000 ranges took 2.3 and 3.1 s before, and 2.6 and 2.8 s after. Changing 20,000 shard keys on three shards took 1.6 and 1.5 s, and then 1.8 and 1.6 s.

**Tests.** `TestOverlappingRangesAreSwapped` in `test/feed`, `global_key_swaps.sql`, `moved_rows_swap.sql` and `TestARangeIsTakenFromAllThatItOverlaps`.

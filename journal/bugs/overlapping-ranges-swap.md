# Rows can swap parts of ranges

**Found by** a model reviewing the feed.

**How it showed.** Two bookings on different shards each take a part of the other's time. PostgreSQL gives 23P01. Sluice commits rows that keep the constraint, but that a subscriber cannot reach one by one.

**Cause.** The [test for swaps](swap-stops-subscriber.md) compares hashes, so it sees only equal ranges.

**Fix.** None yet. It would need the feed's search for overlaps, and notes with ranges in binary.

**Test.** `TestOverlappingRangesAreSwapped` in `test/feed`, expected to fail.

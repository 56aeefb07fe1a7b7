# Ranges that are handed on stop a subscriber

**Found by** a model comparing Sluice with PostgreSQL.

**How it showed.** One `UPDATE` moves each booking into the time that another has left, on another shard. The subscriber gets a booking before its time is free.

**Cause.** The order across shards goes by hashes of equal values, which say nothing of overlaps.

**Fix.** None yet. Hashing only the columns under `=` would have every such change wait for every other. The merge needs the ranges themselves.

**Cost.** None.

**Test.** `TestARangeIsHandedOnUnderAnExclusionConstraint` in `test/feed`, expected to fail.

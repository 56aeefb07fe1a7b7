# Triggers lost their order if only some partitions had them

Found by a model testing stored code across shards.

**How it showed.** A trigger on one partition numbered its rows 2, 3, 5, 4, 8, 1.

**Cause.** The gateway takes each cue for its shard's next row, and the other partitions' rows gave none.

**Fix.** If any partition needs cues for inserts, all get them.

**Test.** The end of `test/sql/testdata/calling_types.sql`.

**Cost and what is left.** An insert across shards takes turns for the rows of every partition.

# A load in doubt held up one table in 61

**Found by** `sluice verify`, with `in-doubt-rewind`.

**How it showed.** A `COPY` was prepared on a shard whose primary then changed, while the transaction's home was paused. For the 30 s of that pause, every write to an unrelated table failed with "a commit on the same keys is still in doubt".

**Cause.** A new primary knows a prepared transaction only by its name. That gave each table one of 61 bits, by its OID, and a `COPY` counts as writing all keys. The checker had gained tables, and two of its OIDs had come to share a bit.

**Fix.** The name also ends in a Bloom filter of 64 bits, four for each table. A stranger must pass both filters: beside a load of two tables, about one in 150,000 does. A list of OIDs would be exact, but the name has room for only four. The first filter stays, since earlier releases' names have only that.

**Tests.** `TestALoadInDoubtHoldsUpNoOtherTable` in `internal/shard/commit`.

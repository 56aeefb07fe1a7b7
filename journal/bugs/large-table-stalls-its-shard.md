# A large table stalled its shard whenever backends opened it

**How it showed.** With 500 GB in one table, a backend's first read by key took 1.0 s, and 4 ms without the page guard. Backends took turns for it, so 64 new ones waited for many seconds, and other tables' writers with them.

**Cause.** PostgreSQL takes a missing 1 GB file for the end of a relation, and makes no call that the guard could judge. So for a full file the guard measures the next one too. It did that recursively, up to the last file. PostgreSQL asks for each file in turn, so N files cost N²/2 measurements: 125,000 for each backend.

**Fix.** The guard looks one file ahead. If that one is there, PostgreSQL asks about it, and the guard then looks at the one after.

**Test.** `TestLargeRelationTakesTwoMeasurementsForEachFile` in `internal/shard/guard`. The first of 21 files took 21 measurements, and now takes 2.

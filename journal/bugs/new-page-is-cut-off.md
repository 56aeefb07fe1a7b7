# A count missed a page that had just been added, and was committed

**Found by** reasoning about [what cannot be known](../page-bounds.md#what-cannot-be-known).

**How it showed.** A table's file was cut just after an insert had extended it. A scan took the file's length, missed the page in the buffers, and its count was stored and replicated.

**Cause.** The page's record was not flushed, so the guard had no bound for that length.

**Fix.** The proof that the node cannot know holds only at that moment. Any commit that rests on the scan lies behind the page's record in the WAL. So a primary measures each file in which a record begins a page, before that record leaves, and is condemned if the file is short. Reads of others' commits wait for the same. A file that grows again meanwhile fails in PostgreSQL, which finds the page in its buffers.

**Cost.** One `stat` for each such file in a piece of WAL that is sent. Rows of 100 bytes begin a page once in 70 inserts.

**What is left** (`unlogged-pages-are-lost`). An open transaction can be shown a result without its own rows, and then fails to commit. To stop that, each length that a backend asks for would have to flush the WAL first. A page of [a build](index-build-logs-lost-page.md) that is outdated has no record at all: the run in which its write was lost and a run in which the index never had those entries give the node the same WAL. Only trapping writes tells them apart, and a filter cannot leave out the WAL's, so every commit would pay 12 to 27 µs.

**Test.** `TestCountOfAFileThatLostItsNewPageReachesNoStandby` in `internal/shard/postgres`.

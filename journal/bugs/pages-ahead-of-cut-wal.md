# A former primary kept changes that its damaged WAL no longer had

Found by a model testing the core under disk faults, in three forms. All were holes in the fix of [short-wal-stays-trusted](short-wal-stays-trusted.md), whose notes had called one of them "not seen".

**How it showed.** A primary was cut off during a `DELETE` that never committed, and killed. Its WAL was then damaged, so that replay ended before the `DELETE`, whose pages were already on the disk. Another transaction later committed under the same id. When that member led again, about 4,000 of 40,000 acknowledged rows were left, and the loss reached all three.

| The form | Why it passed |
| --- | --- |
| It was killed again during its recovery. | That it had led was known from the control file, which the first recovery overwrites. |
| Two adjacent segments were lost. | The search for traces of later records ended at the next segment. |
| All three restarted, and it won the election. | Only following and rewinding acted on such traces. |

**Cause.** The fix had looked for signs of damage in the WAL. What does the harm is a page that is ahead of the log, and nothing looked at that.

**Fix.** A former primary now reads the pages of all files that have changed since its last checkpoint, before it reports a position (`postgres/ahead.go`). One from after the end of its log is damage. That also finds a cut that leaves no trace. A file on the disk says that it has led, until it follows or leads again. A standby discards segments behind lost ones too.

PostgreSQL itself writes some pages before their WAL: those of a new file, of an index that is built concurrently, and the last one of a hash index that grows. So only files count that the catalog has, and no invalid index, nor a hash index's unused page. Hash indexes were first left out altogether, and a model testing that lost entries of one (`TestOnlyAHashIndexsUnusedPageMayBeAheadOfTheLog`). At first a file counted if the catalog could not be asked. A model testing this fix then stopped a shard of two sound members: a standby takes no logins after a checkpoint within a transaction of 70 savepoints, and that transaction was building an index. Now such a member stands in the election, and asks its catalog right after its promotion. If it is to follow, it takes a new copy (`TestPagesAheadOfTheLogWaitForTheCatalog`).

**A false alarm that went with it.** A loss of power may keep a later page of an unfinished write to the WAL, and not the one before. That left the same traces on a sound primary, which was then called damaged and counted as the shard's one bad disk. A model reading the fix suspected that. With clean pages, such a member now only takes a new copy.

**What was left** is in [page-check-has-holes](page-check-has-holes.md).

**Cost.** A former primary reads those files once before it rejoins. If all three members restart, the shard waits for that.

**Tests.** `TestFormerPrimaryWhosePagesAreAheadOfItsLogIsDamaged` and `TestStandbyDiscardsSegmentsBehindLostOnes` in `internal/shard/postgres` failed before. `TestFormerPrimaryWithATornLogIsNotDamaged` came with the fix.

# A torn page in a file of no relation stopped every copy

**Found by** a model testing losses of power.

**How it showed.** The power failed while a shard of one was building a GIN index. The shard served again, but no split ended, and the member called itself damaged.

**Cause.** PostgreSQL leaves the file of an interrupted build behind. Its pages had not been logged yet, so replay did not mend a torn one, and `pg_basebackup` verifies every file.

**Fix.** After a promotion, every earlier transaction has ended or is prepared. Once the prepared ones have ended too, a file from before that the catalog lacks will never be used. The node writes zeros over such a file's bad pages, in the background (`postgres/orphans.go`).

| Considered | Why not |
| --- | --- |
| Turn off `pg_basebackup`'s check, and leave it to the source's scrub | The scrub judges only relations in the catalog, so damage in an open transaction's table would be copied. |
| Remove those files | A mistake would lose a table. |

**Cost.** A query after each promotion, and one reading of such files.

**The rest of it.** A copy could overtake that reading. It then failed, and its source reported damage. A copy now waits for the first attempt, and only prepared transactions that may have made files put that off. It does not wait for those, since the shard may need the copy to end them.

**While DDL is in doubt** nothing was cleared, since its files are in no catalog either. But a prepared transaction has logged all its pages, and a torn page that replay has not mended was never logged. So the first attempt now clears those that have no bound, and leaves the others to the second. The position in the page's header would not tell, since a B-tree's build writes pages before their records are flushed.

**A sibling**, found by a model trying to break this fix (`torn-concurrent-index`). A concurrent build's index is in the catalog, so the scrub called its torn page damage, and a shard of one stayed unhealthy after that index had been dropped. The scrub now judges the checksums only of valid indexes.

**Tests.** `TestTornPageOfAFileThatACrashHasLeftBehindStopsNoCopy`, `TestCopyWaitsUntilTornFilesOfNoRelationAreCleared`, `TestTornFileOfNoRelationStopsNoCopyWhileDDLIsInDoubt` and `TestTornPageOfAnUnfinishedIndexIsNoDamage` in `internal/shard/postgres`.

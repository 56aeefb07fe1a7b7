# A write on a lost page cleared it on the standbys

The manual admitted it, and a model fixing [damaged-file](damaged-file.md) showed it in four forms.

**How it showed.** A primary's page was zeroed, its file cut, or an older page put back. Before the scrub came by, an insert took the page for empty, a vacuum cut it off, or a delete logged its old image. Replay did the same to both sound copies.

**Cause.** WAL was verified by its checksums only.

**Fix.** The primary compares each record with [what earlier WAL has said](../written-pages.md) of its pages, before it sends it. One that contradicts that ends the term, and the statement is retried on a sound member. A primary that dies first does the same check when it restarts, since it could win the election with that record.

**The rest.** That missed a write to an outdated page that logs no image, or a compressed one. The page guard now stops the read before any such write, by [a bound for every page](../page-bounds.md). `TestOneLostWriteStopsTheNextRead` shows it under `wal_compression=lz4`. The first check stays for members without the guard.

**Tests.** `TestWriteOnALostPageReachesNoStandby` in `internal/shard/postgres`, and `TestInsertIntoACutFileIsRetriedOnASoundMember` in `test/failover`.

# A statement's own bad read passed for damage if the index grew meanwhile

**Found by** a model trying to break [the fix](index-error-marks-all-damaged.md) that left it.

**How it showed.** PostgreSQL can read behind the end of an SP-GiST index that was truncated. If the index had grown by the time that the node heard of the error, the primary called itself damaged. One transaction that was sent three times did that to all three members, and the shard then mended itself. No data was lost.

**Cause.** `ShowsCut` asked whether the WAL has put a page there, and read it up to its present end.

**Fix.** The file must also still lack the page, after the WAL has been read, and be neither truncated nor dropped meanwhile. That is damage whenever the page was logged. The last condition closes a sibling: an index that is made, grown and rolled back has logged pages and an empty file.

**Cost.** The error no longer betrays a file that was cut and has grown past that page again before the node looks, usually within a millisecond. A table's or a B-tree's new page there contradicts the WAL, which is caught. Another index's [is not](cut-index-grows-again.md), just as when no read fails in between.

**Not chosen.** Going by the WAL from before the statement needs each page's first position, where only its last is kept.

**Tests.** `TestOwnBadReadOfAnIndexThatHasGrownSince` in `test/failover`, and `TestReadBehindAFilesEndIsDamageOnlyWhereAPageWasLogged` in `internal/shard/postgres`.

# A statement's own bad read passes for damage if the index grows meanwhile

**This bug is open.** It has lost no data.

**Found by** a model trying to break [the fix](index-error-marks-all-damaged.md) that left it.

**How it shows.** PostgreSQL can read behind the end of an SP-GiST index that was truncated. If the index has grown by the time that the node hears of the error, the primary calls itself damaged. One transaction that was sent three times did that to all three members, and the shard then mended itself.

**Cause.** `ShowsCut` asks whether the WAL has put a page there, and reads it up to its present end.

**Not tried.** It could go by the WAL from before the statement began. Looking at the file's present size would also do, but would excuse a file that was cut and has grown again.

**Test.** `TestOwnBadReadOfAnIndexThatHasGrownSince` in `test/failover`.

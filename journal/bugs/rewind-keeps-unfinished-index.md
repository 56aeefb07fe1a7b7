# A rewind left pages of an unfinished index in a later table

Found by a model reading the fix of [leftover-file-joins-new-table](leftover-file-joins-new-table.md), and shown on real servers.

**How it showed.** A primary that was cut off began a GiST build, made a checkpoint, and died. The next primary gave the same number to a table, which ended with empty pages, as tables do from PostgreSQL 16 on. After the rewind, those were the index's pages.

**Cause.** Such a build logs its pages only at its end, and `pg_rewind` copies only the pages that the WAL names. The checkpoint kept the file from being cleared as a leftover.

**Fix.** Before a rewind, the member removes each relation that its WAL made after the fork. If the source has that number, it is copied whole.

**Cost.** The WAL after the fork is read once more.

**Test.** `TestRewindKeepsNoPageOfAnUnfinishedIndex` in `internal/shard/postgres`.

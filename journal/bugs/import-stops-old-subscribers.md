# An import stopped the old server's subscribers

**Found by** a model testing the import and the feed.

**How it showed.** A subscriber of `FOR ALL TABLES` failed for good.

**Cause.** The import wrote tables of its own there.

**Fix.** It keeps its position in a comment, and its notes in an unlogged table.

**Cost.** Each batch on the way back changes a catalog row.

**Test.** `TestTheOldServersSubscribersFollowOn` in `test/movein`.

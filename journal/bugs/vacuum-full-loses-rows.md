# A rewrite during the first copy lost rows

**Found by** a model testing the import and the feed.

**How it showed.** `VACUUM FULL` left rows out of the copy, and the switch succeeded. An update and a later `TRUNCATE` stopped the import for good (truncate-in-copy-stops-import).

**Cause.** The copy reads ranges of pages that it measured once. A rewrite moves rows, and `TRUNCATE` hides them from older snapshots.

**Fix.** A table that got a new file is copied again, in one statement. Until the stream has passed that copy's end, changes of missing rows are passed over. Starting the whole copy over came first, and would never end beside a regular `TRUNCATE`. Locking all tables was not tried: the application would queue behind a waiting rewrite.

**Cost.** Such a table is read twice. One that is rewritten during five copies in a row ends the command.

**Test.** `TestARewriteDuringTheCopyLosesNoRow` and `TestGeneratedImportsBesideUpkeepEndEqual` in `test/movein`.

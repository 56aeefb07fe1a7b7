# A switch succeeded although the cluster lacked a table

**Found by** a model testing the import and the feed.

**How it showed.** A table whose migration was open when the import began was lost, and `--compare` said equal.

**Cause.** That DDL had fired no event trigger, and was in no dump. The switch compared nothing, and `--compare` trusted the stored list of tables.

**Fix.** The import waits for open writers before it reads the schema. A switch compares all rows, and both sides' objects, owners and rights, and the objects again behind the fence. Comparing dumps was rejected, since versions print them differently: definitions that differ right after the build are excused for as long as neither changes. The fence also refuses DDL, and waits for what is open.

**Cost.** A switch reads every row on both sides before writes stop. Writes stopped for about 0.3 to 0.6 s in small tests.

**Test.** `TestAMigrationThatIsOpenAtTheStartComesAlong` and `TestASwitchIsRefusedIfTheClusterLacksAnything` in `test/movein`.

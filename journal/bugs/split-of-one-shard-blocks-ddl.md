# The first split made a table unwritable, and blocked all DDL

**Found by** a model testing the operator's tools.

**How it showed.** A cluster of one shard had a trigger that cast a number to `regclass`. `sluice split 0` succeeded, and then writes to that table and all DDL got 0A000.

**Cause.** Some rules apply only with several shards, and the split did not look at the schema.

**Fix.** The first split reads the catalog before and after it changes the ranges, and is refused if a table would gain an obstacle. Its rehearsal does that before anything is copied. DDL [is no longer blocked](upgrade-blocks-all-ddl.md) either way.

**Cost.** One new refusal. It [missed much else](first-split-breaks-trigger.md).

**Test.** `TestASchemaThatNeedsOneShardIsNotSplit` in `test/split`.

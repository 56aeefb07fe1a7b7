# A unique index was published that shard 0 no longer kept up

**Found by** a model trying to break the fix that keeps unfinished indexes out of dumps, which caused it. No release had it.

**How it showed.** Shard 0 restarts during `CREATE UNIQUE INDEX CONCURRENTLY`, so the builder loses its lock. A second try begins to drop the scaffold, and is cancelled. The first then succeeds, and shard 0 takes duplicates. If the drop ended first, the client got 42P01.

**Cause.** Shard 0's scaffold stays invalid when it is built, and gets a label. Publishing trusted the label, which outlives the steps of a drop. Before, the drop's first step had cleared the mark that publishing went by.

**Fix.** Publishing also wants the index to be ready and live, once the renaming has waited for any dropper. A scaffold that has gone meanwhile restarts the statement.

**Cost.** None.

**Test.** `TestAScaffoldThatIsHalfDroppedIsNotPublished` in `test/upgrade`.

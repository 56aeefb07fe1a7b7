# A second split committed while shard 0 still deleted

**Found by** a model testing splits.

**How it showed.** After `sluice split 0` was interrupted, the new shard could be split while shard 0 still had strays. `WHERE id IN (a, b)` then gave a stale copy too.

**Cause.** The split's statement on shard 0 carries the schema's turn, and the shard took any statement with a turn and no snapshot for an advisory lock, and let it pass.

**Fix.** That rule [is gone](claim-hits-strays.md), so the second split waits, as DDL does.

**Cost.** None.

**Test.** `TestASecondSplitWaitsForTheFirstDeletion` in `test/split`. Its first version passed on the old code: two commands on one machine take turns, so the first has to be interrupted.

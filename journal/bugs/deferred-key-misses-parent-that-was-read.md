# COMMIT missed a parent that had just been read

**Found by** a model testing isolation.

**How it showed.** 23503 from a deferred foreign key, for a parent that the transaction had counted.

**Cause.** The check ran by its branch's older snapshot. Only a statement on that branch told it how far the transaction had come, and the read had gone beside it.

**Fix.** The commit's requests carry that timestamp. A violation that may rest on the older snapshot becomes a restart.

**Test.** `TestADeferredKeySeesTheParentThatWasRead` in `test/lockrule`.

**Cost.** The transaction gets 40001, where PostgreSQL at `READ COMMITTED` would commit.

# `--back` lost a sequence's new limits

**Found by** a model testing the import.

**How it showed.** After `NO MAXVALUE NO CYCLE` on the cluster and `--back`, the old server gave 999, 1, 2.

**Cause.** The fence changes limits, so they are not compared. Lifting it restored those that the old server had had.

**Fix.** It restores the cluster's.

**Cost.** None.

**Test.** `TestTheLimitsOfASequenceGoBack` in `test/movein`.

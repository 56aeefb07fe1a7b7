# A write to a reference table failed once the snapshot had moved

**Found by** a model that recorded a load under faults, in about one transaction of 2,500. It came with [the comparison of copies](../compared-copies.md), and was in no release.

**How it showed.** A transaction updated a row that another had just committed, then wrote a reference table, and got 0A000 at its commit for copies that were equal.

**Cause.** The question for each copy's sum read no table. Where a branch's snapshot was no longer the transaction's, such a read left for another backend, which had no sum. Had all shards' questions left, nothing would have been compared.

**Fix.** A statement that needs no snapshot stays on a branch that holds anything, as it already did at `READ COMMITTED`. That covers every question about a backend's own state.

**Test.** `TestCopiesAreComparedAfterTheSnapshotHasMoved` in `test/transactions`.

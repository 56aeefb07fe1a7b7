# Stale copies of plain tables acted on a split's child

**Found by** a model testing splits.

**How it showed.** While the child of shard 0 deleted, deleting a reference row that nothing referred to failed with 23503. An `ON UPDATE CASCADE` moved the child's copies of plain rows past the deletion, and they stayed.

**Cause.** A statement that reached no distributed table counted as safe. But that child has copies of the plain tables too, and a reference table's foreign keys lead to them.

**Fix.** On any half but shard 0, plain tables count as having strays, so such a write waits. The deletion's [last pass](claim-hits-strays.md) would also find moved rows.

The wait for the deletion now ends at `lock_timeout`, with 55P03. The manual had listed that as an exception.

**Cost.** That write also waits in splits of other shards, whose plain tables are empty.

**Test.** `TestCopiesOfPlainTablesAreStraysToo` in `test/split`, which first got the 23503, and hung in spite of its `lock_timeout`.

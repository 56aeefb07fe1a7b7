# Three kinds of write waited for a row's holder, and then missed its commit

**Found by** a model that tried 3,000 pairs of holder and taker.

**How it showed.** Two clients each take a row, count the seats and sell the last one. The second waited for the first, counted none, and sold it again. It took an upsert behind a `DELETE`, an update of a unique column behind a child's `INSERT`, or `SET CONSTRAINTS ... IMMEDIATE` behind `FOR UPDATE` on a parent.

**Cause.** The lock rule left changed rows to PostgreSQL, which fails whoever locks one under an older snapshot. But an upsert that finds its row deleted inserts another. A check of a foreign key counted as a holder only against `FOR UPDATE`. And a statement that only checks keys took nothing.

**Fix.** A claim names the tables in which a write `Seizes` rows, as an upsert does, and that must see whoever `Removes` a key there. One that `Rekeys` or deletes a row must see those who referred to it. That covers stored code too. A statement that only checks keys is a taker.

The first form counted every write as a holder against an upsert. It passed its tests, but an upsert in a function names no row, so a trigger that keeps counters would have restarted transactions all day.

The second form had one mask for both takers, and a tester at once got 40001 for an upsert of a parent after a child's insert (`upsert-restarts-for-child-insert`). The same tester freed keys through expressions, predicates, generated columns and triggers, and deleted a parent (`upsert-misses-holder-of-indirect-key`). Those now count.

**What it missed.** Dynamic SQL, and a [plain `INSERT`](insert-misses-holder-of-its-key.md) that waits for a key to be freed.

**Cost.** Three more numbers in each claim. A transaction restarts a little more often after such a write. That includes an ORM's `UPDATE` of all columns beside a child's insert, since a claim cannot know that the unique one keeps its value. So does an upsert after a `DELETE` that matched nothing, if that names no row. Both have ended since shards [ask the WAL](../conflicts.md), and `TestUpdateThatKeepsItsKeyBesideAChild` checks the first.

**Test.** `TestWriteThatTakesOverARowSeesItsHolder`, `TestUpsertOfAParentTakesOverNothingFromItsChildren` and `TestUpsertInAFunctionTakesOverNothingFromOtherUpserts` in `test/transactions`.

# Three kinds of write waited for a row's holder, and then missed its commit

**Found by** a model that tried 3,000 pairs of holder and taker.

**How it showed.** Two clients each take a row, count the seats and sell the last one. The second waited for the first, counted none, and sold it again. It took an upsert behind a `DELETE`, an update of a unique column behind a child's `INSERT`, or `SET CONSTRAINTS ... IMMEDIATE` behind `FOR UPDATE` on a parent.

**Cause.** The lock rule left changed rows to PostgreSQL, which fails whoever locks one under an older snapshot. But an upsert that finds its row deleted inserts another. A check of a foreign key counted as a holder only against `FOR UPDATE`. And a statement that only checks keys took nothing.

**Fix.** A claim names the tables in which a write `Seizes` rows, as upserts and changes of a referred key do, and those from which it `Removes` keys. The first must see the second, and those who referred to its row. That covers stored code too. A statement that only checks keys is a taker.

The first form counted every write as a holder against an upsert. It passed its tests, but an upsert in a function names no row, so a trigger that keeps counters would have restarted transactions all day.

**What stays.** Dynamic SQL declares neither kind. A plain `INSERT` that waits for a key to be freed takes no lock under the rule.

**Cost.** Two more numbers in each claim. A transaction restarts a little more often after such a write.

**Test.** `TestWriteThatTakesOverARowSeesItsHolder` and `TestUpsertInAFunctionTakesOverNothingFromOtherUpserts` in `test/transactions`.

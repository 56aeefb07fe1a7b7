# A write passed over a row that moved while its code called

Found by reading, while [exchanges](../one-write.md) were built on calls.

**How it showed.** At `READ COMMITTED`, `UPDATE t SET n = f()` counted one row of two. While `f` waited for a lock on another shard, a second transaction had given the other row a new shard key. The update of that row was lost without an error.

**Cause.** A row leaves its shard by a `DELETE`, so the node restarts a write during which such a commit came. It looked back only to the start of the request. A call ends its request, and the rest of the statement is another, with the old snapshot.

**Fix.** A branch remembers when the statement began (`commit.Sight.Began`), and looks back to there.

**Test.** `TestARowMovesWhileAStatementWaitsElsewhere` in `test/sql`.

# LOCK TABLE waited for a transaction that had read the table, and then missed its commit

**Found by** a model testing the core.

**How it showed.** A buyer inserts an order and reads the sale on the same shard. A seller with an older snapshot runs `LOCK` or `ALTER TABLE` on the sales, and waits for the buyer. It then counts no orders, with no 40001.

**Cause.** A commit's footprint had what it wrote and locked, and nothing of its plain reads.

**Fix.** A footprint has the tables that its branch read. Whoever takes `ACCESS EXCLUSIVE` on one of them takes that commit for a holder. At first every mode did, and a tester got 40001 after `LOCK ... IN SHARE MODE` and `CREATE INDEX` (`share-lock-restarts-for-reader`, and `TestLockThatLetsReadersInTakesNothingOverFromThem`).

**What stays open** (`lock-passes-reader`). A read on a stream of its own gives up its lock when it ends, so `LOCK` does not wait for that transaction at all. Keeping such locks would take a backend for each open reader. `FOR SHARE` holds on every path.

**Cost.** A transaction that locks a table after its snapshot has more commits to see, and so restarts a little more often.

**Test.** `TestLockSeesAHolderThatOnlyReadItsTable` in `test/transactions`. `TestLockBehindAReaderThatWroteOnAnotherShard` shows what stays, and is marked as a known bug.

# LOCK TABLE waited for a transaction that had read the table, and then missed its commit

The mechanism below has been replaced by [one rule for table locks](../table-locks.md), which closes `lock-passes-reader`. That entry lists today's tests.

**Found by** a model testing the core.

**How it showed.** A buyer inserts an order and reads the sale on the same shard. A seller with an older snapshot runs `LOCK` or `ALTER TABLE` on the sales, and waits for the buyer. It then counts no orders, with no 40001.

**Cause.** A commit's footprint had what it wrote and locked, and nothing of its plain reads.

**Fix.** A footprint has the tables that its branch read. Whoever takes `ACCESS EXCLUSIVE` on one of them takes that commit for a holder. At first every mode did, and a tester got 40001 after `LOCK ... IN SHARE MODE` and `CREATE INDEX` (`share-lock-restarts-for-reader`, and `TestLockThatLetsReadersInTakesNothingOverFromThem`).

**Reads that keep no lock** (`lock-passes-reader`). A read on a stream of its own gives up its lock when it ends, so `LOCK` does not wait for that transaction at all. Keeping such locks would take a backend for each open reader. Instead the reader's commit names the tables that it has read so, and when. The locker has a branch on every shard, so the two meet wherever the reader writes. The reader gets 40001 if the locker has read those tables by then, and otherwise the locker does when it reads them. `LOCK` of a plain table now goes to all shards for that. A lock under which nothing is read, as in most `ALTER TABLE`, fails nobody.

The first form counted the query that gives a transaction its snapshot after `LOCK` as a read of everything, and so failed every reader. The second [went by tables alone](lock-fails-unrelated-writers.md).

**What stayed open.** Only locks that a claim names count: `LOCK`, and DDL on ordinary tables. Of other locks a shard other than 0 does not know the table, and code takes them on its own shard alone. Counting those as locks on everything would fail all open writers for each `DO` block or temporary table. A new primary knows no locks of earlier terms, which matters to readers that may outlive a failover, as at `READ COMMITTED`. `FOR SHARE` holds on every path.

**Cost.** A transaction that locks a table after its snapshot has more commits to see, and so restarts a little more often. A transaction that read a table before a migration locked and filled it, and writes it afterwards, gets 40001 at either level, where PostgreSQL makes the migration wait. `LOCK` of a plain table in the default mode needs every shard. The link version rose to 5.

**Test.** `TestLockSeesAHolderThatOnlyReadItsTable`, `TestLockBehindAReaderThatWritesOnAnotherShard` and `TestLockInAFunctionBehindAReader` in `test/transactions`.

# A job's lock failed transactions that had never read its table

The mechanism below has been replaced by [one rule for table locks](../table-locks.md).

**Found by** a model trying to break [the fix for reads that keep no lock](reader-is-no-lock-holder.md), which caused it.

**How it showed.** While a job held one table and read the orders, every new transaction that read another table and inserted an order got 40001, however often it ran. It took two tables that share a bit in a claim, two partitions of one table, or a lock that a rollback had freed.

The same tester showed that the fix missed a reader whose cursor was still being fetched (`lock-misses-cursors-reader`).

**Cause.** An open locker was compared with readers by table alone. And a read's time was the gateway's clock when its answer had been handled, which can be long after the shard let go of the table.

**Fix.** A read's time is its arrival on the shard. The locker claims its tables once more when all shards have granted them, and only reads that arrived before that count. A later one has either waited, or was of another table.

**Cost.** `LOCK` in the default mode takes one more round trip. Transactions that were open when the lock was taken can still get one needless 40001.

**Tests.** `TestReaderThatComesAfterALockDoesNotFailForIt` and `TestLockBehindAReaderThatIsStillFetching` in `test/transactions`.

# LOCK waited for a statement that had matched no row, and missed its transaction's commit

**Found by** a model reading the manual, which admitted it.

**How it showed.** A buyer's `UPDATE` of the sales matches nothing, and it inserts an order on another shard. A seller with an older snapshot waits for it in `LOCK sales IN SHARE MODE`, and then counts no order.

**Cause.** A branch without an xid is in no commit, so no shard knew the buyer for a holder of the sales.

**Fix.** The commit lists such locks, and a locker asks every shard for its table's holders. See [table locks](../table-locks.md). `FOR UPDATE` with `LIMIT` across shards first lists its rows, and takes no lock at all if it finds none. It is listed as if it had.

**Cost.** A lock in `SHARE` mode or stronger needs every shard, on a plain table too.

**Test.** `TestLockSeesAHolderThatMatchedNoRow` and `TestRewrittenStatementsKeepTheirLocks` in `test/transactions`.

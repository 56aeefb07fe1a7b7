# A write that waited for its table's lock used the state from before it

**Found by** a model testing the core, and at the same time by the model that was looking for siblings of [the batch's case](insert-in-batch-escapes-lock-rule.md).

**How it showed.** One transaction locks the orders in `SHARE` mode and closes a sale. `INSERT INTO orders SELECT ... FROM sales WHERE open` waits for it, and then writes an order for the closed sale. On PostgreSQL's default level a statement takes its snapshot once it has its tables' locks, and inserts nothing. It showed in autocommit, at both levels, and for `UPDATE`, `DELETE` and functions.

**Cause.** The lock rule checked only the statements after a lock. That suits a row's lock, which PostgreSQL also takes after the snapshot.

**Fix.** The ledger keeps, for each table, the last commit that held a lock on the whole of it. A statement's own reads must be unchanged up to that commit, for the tables that it changes or locks. A shard cannot check what other steps of the statement read elsewhere. So such a step brings their snapshot along, as `View.Since`, and fails if that commit is later.

**Weighed and dropped.** Taking the table's lock on every shard before the first step is what PostgreSQL does, and costs each such write a round trip. Having the gateway check the other steps' reads afterwards would be exact, but cannot serve a step that carries the commit.

**Cost.** A write of several steps restarts after a transaction that locked its table and wrote rows, even if what it read is unchanged. The first form [counted too many](analyze-restarts-unrelated-writes.md). That is silent unless a result has left. Links have version 4.

**Test.** `TestWriteSeesTheLastHolderOfItsOwnTable` in `test/transactions`. Its first form never met the bug, since the lock already stopped the statement's description.

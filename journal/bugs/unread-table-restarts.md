# Truncating a partition restarted writers whose queries had pruned it

**Found by** a model testing [the rule for table locks](../table-locks.md), which caused it.

**How it showed.** A transaction read one partition through its parent, or called a function that did not reach one of its tables. Another truncated the table that was not read, and the first got 40001 at its commit.

**Cause.** Every table that a statement may read counted as read.

**Fix.** For tables that the statement does not name, the shard says which of them PostgreSQL has locked.

**Cost.** Such a read takes about 0.7 ms more, in a transaction block that is not `READ ONLY`. All of its tables still count if it fails, is closed early, or comes in one request with the commit.

**Test.** `TestWriterCommitsAcrossLocksThatDoNotCount` in `test/transactions`.

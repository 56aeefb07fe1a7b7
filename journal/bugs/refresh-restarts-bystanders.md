# A refresh restarts unrelated writers on shard 0

Found by a model testing fixes. 0.3.0 has it too.

**How it shows.** At `REPEATABLE READ` a transaction reads, writes and reads again on shard 0. It gets 40001 if any materialized view was refreshed after its first read.

**Cause,** as read from the code. `ddl/send.go` sends the statements that open and close the view as writes of all tables, with nothing proved of their locks.

**Fix.** A statement that proves nothing now holds only the locks that [PostgreSQL lists](../conflicts.md) for it, which here are the view's.

**Test.** `TestAWriterBesideTheRefreshOfAnUnrelatedView` in `test/schema`.

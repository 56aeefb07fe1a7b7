# Readers found a table empty that a procedure had refilled

**Found by** a model testing what transactions see.

**How it showed.** A procedure does `TRUNCATE` and `INSERT`. A count beside it was sometimes 0, a state that was never committed. A `REPEATABLE READ` transaction that began before the call always found 0.

**Cause.** `TRUNCATE` gives a table a new file, in which an older snapshot finds nothing. A client's own counts as a change of the schema, which restarts older readers of that table. One in stored code counted only as a lock and a write. And a lone read imports its snapshot before it waits for the table, where PostgreSQL would take it afterwards.

**Fix.** The node already asks PostgreSQL for the locks of such code. It now also asks which of those tables got a new file in this transaction (`sluice.emptied`), with their ancestors. That is observed, so it holds however the code came to truncate. The ledger keeps the last such commit for each table. A statement whose snapshot is older runs again, or gets 40001 if the snapshot is its transaction's.

Two simpler designs were dropped before they were built. Counting every `ACCESS EXCLUSIVE` lock would have taken temporary tables and plain `LOCK` for truncations. Leaving the tables unnamed would have let a procedure that refills a summary each minute end every export on its shard.

**Cost.** One call for each such lock. Claims name tables by shard 0's OIDs, so a truncation in code on another shard counts for all that shard's tables. So does a prepared transaction of unknown reach that a new primary inherits.

**Test.** `TestNoReaderFindsATableEmptyThatCodeHasRefilled` in `test/transactions`, for a table and a partition, with a bystander that must not restart.

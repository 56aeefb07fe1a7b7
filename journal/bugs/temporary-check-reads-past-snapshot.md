# A temporary table's new check read past the snapshot

**Found by** a model checking what the manual admits.

**How it showed.** 23514 for a row that fitted the transaction's snapshot.

**Cause.** `ALTER TABLE` of a temporary table was sent as needing no snapshot, on a branch that reads the latest state.

**Fix.** It counts as a query if it may run a function, and some function uses tables.

**Test.** `TestATemporaryTablesNewCheckKeepsToTheSnapshot` in `test/serializable`.

**Cost.** In a transaction that began with the temporary table, it gets 40001 if others have changed on shard 0 what was read before.

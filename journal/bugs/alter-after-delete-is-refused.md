# A migration cannot alter a table that it has written under a deferred key

Found by a model that compared transactions with PostgreSQL's. 0.6.0 has it too.

**How it showed.** With a deferred unique key that leaves out the shard key, `DELETE` and then `ALTER TABLE` in one transaction got 55006. So did an insert or an update of the key, and `CREATE INDEX`, `TRUNCATE` or `DROP TABLE` after them.

**Cause.** PostgreSQL queues a check only for a row that may be a duplicate. A shard cannot tell that, so a global key queues its hidden trigger for every row, and DDL takes no table with queued triggers.

**Fix.** Such DDL first has the table's pending keys checked, by `SET CONSTRAINTS ... IMMEDIATE` and then `DEFERRED`. A violation becomes 55006, since PostgreSQL would have had a check queued for it.

Only keys with queued triggers may be set back to `DEFERRED`, or an immediate one would change its mode. PostgreSQL shows neither the mode nor the queue. So `sluice.pending_keys` fires each key's triggers in a subtransaction, and undoes that.

Releasing a deleted row's entry at once would mend only deletions, and leave a stale entry if the row's own claim was still queued.

**Cost.** One round trip for DDL on a table with a deferrable global key, within a transaction. If keys are pending, two more statements, and their triggers fire twice.

**Left** in `rename-meets-deferred-key`: DDL within code, whose tables are not known beforehand.

**Test.** `global_key_pending.sql`.

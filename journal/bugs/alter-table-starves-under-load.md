# ALTER TABLE did not end under load

**Found by** a model running 64 shards on separate machines.

**How it showed.** At half of capacity, `ADD COLUMN` got 40001 after 25 s, or had not ended after 45.

**Cause.** It waited on one shard at a time, lost deadlocks to older transactions, and made way for the shortage of backends that its own lock had caused.

**Fix.** It [insists under steady traffic](../ddl-locks.md#under-load-on-many-shards), and has precedence. So has `LOCK`.

**Cost.** A holder that needs the table on a further shard meanwhile gets a deadlock.

**Test.** `TestDDLAndLockLoseNoDeadlockToAnOrdinaryTransaction` in `test/schema`, and `TestPolitenessEndsOnceNewHoldersKeepComing`.

# An UPDATE passed over a row that was being moved, beside DDL or after a failover

**Found by** a model reading the ledger. Its second script is `moved-row-skipped-after-failover`.

**How it showed.** A `READ COMMITTED` update waits for a row that another transaction moves to another shard. It gave `UPDATE 0` and no error, if the mover had also run DDL, or was prepared when the old shard failed over.

**Cause.** The ledger restarts such an update if the commit's footprint says that it moved rows. Two places made a new footprint and left that out: the one that widens it for DDL, and the one that reads it from a prepared transaction's name.

**Fix.** Widening only adds to a footprint. A prepared transaction from an earlier term is taken to have moved rows, as it is taken to hold every kind of lock.

**Cost.** After a failover, a `READ COMMITTED` write that meets a recovered commit on its keys restarts.

**Test.** `TestUpdateWaitsForARowThatAMigrationMoves` in `test/transactions`. `TestAMoveInAChangeOfTheSchemaOvertakes` and `TestAMoveThatAnEarlierTermPreparedOvertakes` in `internal/shard/core`.

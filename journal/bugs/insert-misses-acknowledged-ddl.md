# An INSERT missed DDL that had been acknowledged

**Found by** a model testing the core with partitions.

**How it showed.** A shard has prepared a `REVOKE`, or a new body for a default's function, and is slow to hear the decision. The client is told of the commit. An `INSERT` through another gateway then runs on that shard with the old rights or the old function.

**Cause.** A statement waits for the prepared commits whose rows it may read. One that reads no row waited for none, and this DDL holds no lock that stops it. The other gateway's catalog was as old as the shard's, so their versions agreed.

**Fix.** Every statement waits for prepared DDL that a client may have been told of, if that concerns one of its tables or its reach is not known.

**Cost.** Such statements wait for the decision, or until the home has promised a later timestamp.

**Test.** `TestStatementsThatReadNoRowsWaitForPreparedDDL` in `internal/shard/core`.

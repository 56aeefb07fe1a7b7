# A lookup by a global key got 42P01 when DDL dropped that key

Found by the [check of the promises](../promises.md), beside changes of placement.

**Cause.** A statement that waits for DDL on its table is told that the schema has changed. A lookup first reads the key's entries, and so waited for their table alone. When that had gone, PostgreSQL's error for it reached the client, which does not retry such a code.

**Fix.** An error for missing entries restarts the transaction, wherever they are read or written.

**Test.** `TestAStatementWaitsForEntriesThatAreBeingDropped`.

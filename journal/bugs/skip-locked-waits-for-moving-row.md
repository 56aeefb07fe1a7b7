# Skip locked waits for moving row

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** `FOR KEY SHARE SKIP LOCKED` waits for a row that an open transaction is moving to another shard.

**Cause.** The row is updated and then deleted. PostgreSQL follows such a chain and waits, whatever the clause.

**Fix.** None yet. The proposal: lock a row `FOR UPDATE` before an update that moves it.

**Test.** `TestSkippingARowThatChangesShards` in `test/known` is expected to fail.

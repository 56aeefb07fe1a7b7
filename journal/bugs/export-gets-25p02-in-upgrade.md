# A transaction got 25P02 with no earlier error

The deep tier's `TestRollingUpgrade` met it once, in 7,201 transactions. A model checking recorded histories then found a way to force it.

**How it showed.** During `upgrade-cluster`, an export through a cursor ended with "current transaction is aborted". A retry loop gives up on that code.

**Cause.** The planner of a large join asks shards for estimates and descriptions, through the transaction. An estimate met a new schema, which fails nothing, and the planner went on. A description then met a shard that had failed over, which fails the transaction. The planner reported the first error, so the session planned again, and found the transaction failed.

That is very likely what the upgrade met, but its record cannot prove it. An upgrade brings both a failover and a new schema, and the checker's exports are such joins.

**Fix.** The planner tries other ways and drops errors in several places, and a stalled reader's cursor can be given up while its client is idle. So the fix is not there. The session knows whether its client has seen an error. If not, and the transaction says that it has failed, the session takes the first failure in place of 25P02, and retries silently or reports that.

**Cost.** None.

**Test.** `TestAHiddenErrorIsRevealed` in `test/session`.

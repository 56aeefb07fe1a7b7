# A lent sequence does not cycle

**Open.** Found by a model testing the operator's tools.

**How it shows.** A transaction has made or altered a `CYCLE` sequence, and stored code then draws from it on a shard other than 0, near its end. That gives 2200H, where PostgreSQL would wrap.

**Cause.** Under a loan each shard gives every n-th value by itself. A copy that does not cycle is how a shard knows that it has been lent values.

**Not tried.** Another mark would not be enough: each copy would wrap to the same minimum, and the shards would give the same values at once. Wrapping before the loan would skip values, and not help a statement that draws many. Giving each copy its own minimum would keep them apart, but shard 0 could then not tell afterwards which shard had gone furthest. It would also change the function behind every draw on those shards, for an error that changes nothing. Commit the DDL first.

**Test.** `TestALentSequenceThatCycles` in `test/schema`, an expected failure.

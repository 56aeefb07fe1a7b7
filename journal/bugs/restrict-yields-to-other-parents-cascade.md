# `RESTRICT` yields to the cascade of another parent

Found by a model testing the fixes to keys.

**How it showed.** An order had `RESTRICT` to its seller and `CASCADE` to its buyer. One statement deleted both, and the order went too if they were on different shards. PostgreSQL comes to the seller first, and gives 23503.

**Cause.** The [shard's own check](restrict-yields-to-cascade.md) sees only the children on the seller's shard. The buyer's shard has cascaded before the gateway looks.

**Fix.** None yet. **This bug is open.**

**Tests.** `TestADeletionOfTwoParentsOnDifferentShards` shows it.

# A second renumbering is called a duplicate

Found by a model testing the fixes to keys.

**How it showed.** `UPDATE t SET id = id - 1` of a primary key that is the shard key worked once, and then got 23505. PostgreSQL accepts it both times, and so did Sluice before it checked moving rows for swaps.

**Cause.** `checkSwaps` in `relocate/swap.go` goes by each shard's physical order. The first move has shuffled that, since rows arrive grouped by their old shard.

**Fix.** None yet. **This bug is open.**

**Tests.** `TestRenumberingTwice` shows it.

# A second renumbering is called a duplicate

Found by a model testing the fixes to keys.

**How it showed.** `UPDATE t SET id = id - 1` of a primary key that is the shard key worked once, and then got 23505. PostgreSQL accepts it both times, and so did Sluice before it checked moving rows for swaps.

**Cause.** `checkSwaps` in `relocate/swap.go` goes by each shard's physical order. The first move has shuffled that, since rows arrive grouped by their old shard.

**Fix.** Only the feed needs each shard's order. For a table that is not published, `handover` also accepts rows that could have changed in the order of their old values, as an index scan takes them. That holds for global keys too.

**A wrong fix.** At first any order would do, short of a circle. `SET id = id + 1` then succeeded if no shard's own index met a duplicate, where PostgreSQL gives 23505.

**Still open** for a published table, for values that go up, and where two shuffled rows of one shard meet in its own index, as when the second update is `id - 2`. Rows that stay would have to be stored again among those that arrive.

**Tests.** `global_key_swaps.sql` and `TestRowsAreStuckOnlyIfNoOrderServes`. `TestRenumberingTwice` shows what is open.

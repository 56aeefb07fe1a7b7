# The cache of reads kept rows that lacked acknowledged commits

**Found by** a model testing what transactions see. Its second script was `read-cache-keeps-stale-rows`.

**How it showed.** Six sessions insert under one key while another polls `count(*)`. After all six are acknowledged the count stays too low, on every gateway, until the key is next written. A transaction that reads a balance that way and writes it back loses an update, since its snapshot has the commit that its read lacked.

**Cause.** `Ledger.See` chose the state that a read must see, waited for it, and only then noted the length of its log. Commits that were let go during the wait were inside that stamp, though PostgreSQL did not show them yet. The read itself was still right for its moment. The cache made it last.

**Fix.** The cache is gone, with its stamps and the planner's proof for it. Moving the stamp would have closed this case. But the cache also turned every wrong claim about what a statement reads or writes into a lasting wrong answer, and several such claims were found in the same week. It is kept as [a patch](../variants/read-cache.patch).

The late length had a second user, which the scripts did not show: the check for a row that moves to another shard under a statement. It is now taken when the state is chosen. That case needs three commits in a row on one key, since the first is waited for before the state is chosen. A first test with two could not fail.

**Cost.** The cache had gained 1 to 1.5% of the main job's CPU ([epochs](../epochs.md)). [The summary](../correctness.md) has what point reads lose.

**Tests.** `TestARepeatedReadHasEveryAcknowledgedCommit` in `test/transactions` failed in its 508th round, and cannot force the order. `TestAMoveThatBeginsToLandWhileAStatementWaitsOvertakesIt` in `shard/core` does. The simulation had a model of the cache and never showed this; why not was not examined.

# A shard that was down or slow stopped transactions on the sound ones

**Found by** a test under pressure, in which 150 sessions wrote on shard 0 and then on shard 1, while shard 1 was down.

**How it showed.** Transfers between shards 0 and 2, which shared no row with them, fell from 956 to 30 in 20 s. The rest waited 5 s for 53300.

**Cause.** Each waiter kept its backend on shard 0, and its place in that shard's window. With 96 of them no transaction could start there.

**Fix.** [Waiters make way](../bulkhead.md) once the backends that they keep are scarce.

**Test.** `TestWaitersForADownShardLeaveBackendsToOthers`.

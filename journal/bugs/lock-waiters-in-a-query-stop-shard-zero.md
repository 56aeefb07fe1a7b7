# Waiters for an advisory lock within a query stopped shard 0

Found by a model, testing the fix for [idle holders](advisory-locks-stop-others.md).

**How it showed.** 130 sessions waited in `SELECT pg_advisory_lock(id) FROM jobs WHERE id = 7`. The lock's holder and a stranger got 53300 for an insert on shard 0, and 34 waiters failed.

**Cause.** Such a statement runs on shard 0 and calls the gateway for the lock. It kept its backend, and the one opened for its locks, for as long as the gateway waited.

| Option | Fault |
| --- | --- |
| Bound the waiters | The rest fail, and a few gateways together still take every backend. |
| Compute the keys first | It would lock for rows that PostgreSQL never comes to. |
| Undo the attempt, wait, and replay (chosen) | It takes a transaction that can still be replayed. |

The second was not built.

**Fix.** The call tries once. If that fails, the attempt ends with a restart of a new cause, `Aside`. The session waits in its gateway's queue like a lone call, with no backend, and then replays. The wait obeys `lock_timeout` and `statement_timeout`, and uses none of `sluice.retry_timeout`. The lock only lingers until the replay asks for it, so a replay that finds another job lets it go.

A failed try first asks whether the transaction holds the lock itself. Otherwise each replay would block itself and step aside again.

**Left open** (late-lock-waiters-keep-backends). A transaction that has returned a result cannot be replayed. One with a savepoint could not roll back to it after a timeout. And two that gave up other locks could undo each other for ever. Those wait in place, at most 32 to a gateway. Three gateways' waiters could so still crowd out the shard's writers, so a gateway now keeps only two once the shard answers a try with the news that half of its backends are in use. An even share for each gateway would have refused waiters on an idle shard.

**Cost.** A statement that must wait runs twice up to its call, asks shard 0 one more question, and counts as a silent retry. One that finds the lock free sends what it did before. Neither was timed.

**Tests.** `TestWaitersWithinAQueryKeepNoBackend`, `TestWaitersOfManyGatewaysLeaveBackendsToWriters` and `TestWaitersWithinAQueryAfterAResult` in `test/session`.

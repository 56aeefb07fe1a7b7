# A failed savepoint kept its locks on other shards

**Found by** a model trying other systems' bug reports on the release 0.6.0.

**How it showed.** After an error inside a savepoint, `SKIP LOCKED` skipped that savepoint's rows on other shards until the client rolled back.

**Cause.** Only the failing statement's shard undoes the savepoint at once. The others heard of it with `ROLLBACK TO`.

**Fix.** The gateway rolls the innermost savepoint back everywhere before it reports the error. It waits a second at most, and a slow shard then goes on by itself. It waits only 10 ms for a part of the failed statement that is still running. The first version waited until that had been cancelled, which delayed the error by 0.1 s, as `TestASavepointDoesNotHideTheLossOfABranch` showed. A branch whose last act was that rollback is not asked again. A cursor that was opened inside the savepoint and is still streaming from its branch puts this off until `ROLLBACK TO`, which alone may end it.

**Cost.** An error and its `ROLLBACK TO` take as many round trips as before. One that a full `ROLLBACK` follows takes one more, if the savepoint has reached another shard.

**Test.** `TestTheLocksOfASavepointThatHasFailed` in `test/known`, and `TestAnErrorUndoesItsSavepointOnOtherShardsOnce` in `internal/gateway/txn/attempt`.

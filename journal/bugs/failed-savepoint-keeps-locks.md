# Failed savepoint keeps locks

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** After an error inside a savepoint, its row locks on other shards stay until the client rolls back, so `SKIP LOCKED` skips those rows.

**Cause.** Only the failing statement's shard undoes the savepoint at once. The others hear of it with `ROLLBACK TO`.

**Fix.** None yet. The proposal: undo the innermost savepoint everywhere at the error.

**Test.** `TestTheLocksOfASavepointThatHasFailed` in `test/known` is expected to fail.

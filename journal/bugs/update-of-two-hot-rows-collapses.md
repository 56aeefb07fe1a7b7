# One statement on two hot rows deadlocked without end

**Found by** a model testing the limits.

**How it showed.** 32 sessions committed 0.7 times a second, and 400 times with a statement for each row.

**Cause.** Its parts went to both shards at once, and a list of keys had no turn.

**Fix.** Such statements [queue for their keys](../listed-keys.md) while they collide.

**Cost.** A round trip for each shard meanwhile.

**Test.** `TestStatementsOnTheSameKeysStopDeadlocking` in `test/transactions`.

# A trigger's handler was blamed for another's savepoint

**This is open for two rarer cases.** Found by a model following up a reading of the code.

**How it showed.** At `REPEATABLE READ`, a trigger with an exception handler got 40001 when a `READ COMMITTED` transaction rolled a savepoint back on that shard.

**Cause.** Every unsigned subtransaction that ends meanwhile [counts as the statement's own](trigger-blamed-for-others-savepoint.md), and only transactions that may be examined signed theirs.

**Fix.** For a minute after such a statement has begun on a shard, all transactions there sign their savepoints.

**Still open.** Nothing can sign for another's exception handler, or for a statement that was already running.

**Cost.** In that minute, one small statement for each write inside a savepoint at `READ COMMITTED`, in the same round trip.

**Test.** `TestATriggerIsNotBlamedForAnothersSubtransaction` in `test/transactions`.

# A deferred trigger that makes no calls fired out of turn

Found by a model that looked for wrong answers among the known issues.

**How it showed.** One deferred trigger wrote a receipt on its row's shard, and another counted all receipts. The count had the receipts of later statements, or lacked those of earlier ones.

**Cause.** Only triggers that call waited for their turn.

**Fix.** Each statement [queues a turn](../deferred-turns.md) ahead of its deferred events.

**Test.** `deferred_order.sql` in `test/sql`.

**What is left.** The events of one statement are in order only within each shard.

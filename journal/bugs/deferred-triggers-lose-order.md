# Deferred triggers lost their order in a large transaction

*These notes have given way to [turns](../deferred-turns.md).*

Found by models that checked the manual's promises. The [first fix](calls-gave-other-answers.md#the-order-of-deferred-triggers) left it, and said so.

**How it showed.** After about 1,000 rows on a shard, the deferred triggers of later statements fired shard after shard.

**Cause.** One setting held each row's batch, and stopped growing at 32 KiB.

**Fix.** Rows are spread over 256 settings, and only the first 1,000 of a batch are noted. Each shard's triggers are in order, so any other row belongs to the next large batch. A full list is an error.

**Test.** The end of `test/sql/testdata/calling_order.sql`.

**Cost and what is left.** If two large statements follow each other on a shard, and a trigger's `WHEN` passes over the first 1,000 rows of the second, its rows count as the first's.

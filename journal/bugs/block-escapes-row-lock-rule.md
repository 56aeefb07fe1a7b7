# Rows that a DO block took or freed escaped the lock rule

**Found by** a model testing the core.

**How it showed.** An upsert waited for another transaction's `DELETE`, counted no sold seat, and sold the last one again. One of the two statements was in a `DO` block. Functions were right.

**Cause.** Blocks get their claims from the DDL runner, which the [fix for such writes](row-lock-waits-without-lock-rule.md) had missed.

**Fix.** A block claims what it seizes, removes and rekeys, from the same footprint as a function. One with dynamic SQL claimed that of all tables, until shards [asked PostgreSQL](insert-misses-holder-of-its-key.md).

**Test.** `TestBlockThatTakesOverARowSeesItsHolder` in `test/transactions`.

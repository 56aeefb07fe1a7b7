# The triggers of a large insert fired shard after shard

**Found by** a model reading the executor, while it put [deferred triggers](deferred-triggers-go-by-shard.md) in order.

**How it showed.** Once the rows of an `INSERT ... SELECT` passed `sluice.gather_memory`, its triggers that call no longer fired in the order of the rows. A running balance would have been wrong.

**Cause.** Rows on disk keep the list of their shards on disk too. `RETURNING` read that list, and the order of triggers took its absence for rows without an order.

**Fix.** The list is read into memory if triggers go by it.

**Cost.** Such an insert takes turns as a small one does. Each row counts 8 bytes toward what a statement may gather, so over 8 million rows get 54000.

**Test.** The table `letters` in `test/sql/testdata/deferred_order.sql`.

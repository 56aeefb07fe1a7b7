# One insert's deferred triggers fired shard after shard

**Found by** a model listing what the manual admitted.

**How it showed.** A deferred trigger logged the rows 1 to 8 of one `INSERT` in the order of their shards. A running balance would have been wrong.

**Cause.** A statement queued one turn on each shard, ahead of all its events.

**Fix.** The shards take turns at writing the rows, and each run of rows queues a turn on the user's own table. [Deferred turns](../deferred-turns.md#the-rows-of-one-statement) has the design, and the try that failed.

**Cost.** Two more round trips to write a run, and one to fire it. With a trigger that logs to a plain table, 10 rows took 81 ms in place of 72, and 1,000 took 10.2 s in place of 1.4 (best of three, four shards, a machine at four times its capacity). A trigger that only reads, as one that checks a ledger does, takes no turns for its rows. Only which error comes first could tell.

**Test.** The end of `test/sql/testdata/deferred_order.sql`.

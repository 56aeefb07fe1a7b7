# A large INSERT into a partition checked its foreign key too early

**Found by** a model testing what clients send.

**How it showed.** A partitioned table refers to itself. An `INSERT ... SELECT` of 12 MB into one partition, with children before their parent, got 23503. Nothing wrong was stored.

**Cause.** Gathered rows go to a shard in pieces of 8 MiB, each a statement, unless something can tell. That test looked for a key to the target itself, and a partition's key names the root. It also missed the `AFTER` triggers of the target's partitions.

**Fix.** It uses the check that other inserts have, which covers the whole tree of partitions. At first it counted every trigger in that tree, and a model testing the fix got 54000 for a `DELETE` trigger of another partition (`insert-into-partition-gets-54000`). Now only triggers for inserts or updates count, of the target and of the tables above and below it.

**Cost.** Such an insert is one statement on each shard, as for any table with a trigger.

**Test.** `test/sql/testdata/large_inserts.sql`.

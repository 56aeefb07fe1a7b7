# One transaction's notifications came out of order

**Found by** a model listing what the manual admitted.

**How it showed.** In a batch whose first statement was slow to notify on one shard, the notification of the second, on another, came first.

**Cause.** They were sorted by the time on their shards' clocks. Pipelined statements run at once, and clocks differ and jump.

**Fix.** The gateway numbers a transaction's batches, tells shards that number with the time, and puts at most one statement that may notify in a batch. A notification is sorted by it, and then by a count on its backend. Both go into the old column, since adding one would wait for any prepared transaction that has notified.

**Cost.** One more round trip for each further statement of a pipeline that may notify, and a byte in each Request.

**The rows of one insert.** A row trigger that notifies now gets the cues of one that calls, and an insert of several rows runs as such a statement does. Taking turns at each row is right, but made 1,000 rows take 2.8 s in place of 58 ms. So `pg_notify` [posts](../posts.md) its arguments with its row's number, and the gateway sends them all in order at the end. Turns remain for a trigger that is deferrable, or that has a handler, which could take a notification back. 10 rows took 15 ms in place of 7, and 20,000 took 2.5 s in place of 0.5, on a machine at four times its capacity. An insert of one row only passes two more hidden triggers.

At first only the handlers of insert triggers counted. A model testing that heard a notification which an upsert's update trigger had rolled back. Now any handler in the statement's reach does, if some function with a handler notifies.

**`COPY`.** One that runs so is held in the gateway's memory, so a large load would have got 54000. It therefore runs as one `COPY` for each MiB, if nothing can tell that the first rows' `AFTER` triggers have fired early. 20,000 rows took 2.7 s in place of 0.8.

**`RETURNING`** has no trigger that could count the rows. An insert of `VALUES` is run for one shard's run of rows after another, as for a role that may not be sent its serial numbers.

**Still open.** A `COPY` whose triggers read its own table needs all rows written first, and so fits neither portions nor memory. An `INSERT ... SELECT` in runs cannot spill its rows, so a large one would get 54000. A notification that belongs to no row has no exact place. One from a `BEFORE` statement trigger or a default now comes first, since a model found that it held back its shard's rows when it came last.

**Tests.** `TestATransactionsNotificationsComeInTheOrderOfItsStatements`, `TestAnInsertNotifiesInTheOrderOfItsRows` and `TestACopyNotifiesInTheOrderOfItsRows` in `test/sql`. The end of the last is expected to fail.

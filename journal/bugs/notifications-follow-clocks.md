# One transaction's notifications came out of order

**Found by** a model listing what the manual admitted.

**How it showed.** In a batch whose first statement was slow to notify on one shard, the notification of the second, on another, came first.

**Cause.** They were sorted by the time on their shards' clocks. Pipelined statements run at once, and clocks differ and jump.

**Fix.** The gateway numbers a transaction's batches, tells shards that number with the time, and puts at most one statement that may notify in a batch. A notification is sorted by it, and then by a count on its backend. Both go into the old column, since adding one would wait for any prepared transaction that has notified.

**Cost.** One more round trip for each further statement of a pipeline that may notify, and a byte in each Request.

**Still open.** What one statement sends from several shards at once, or deferred triggers do, is in order only for each shard. A trigger does not know its row's place in the statement, so the rows would have to be written one shard after another. That has not been tried.

**Test.** `TestATransactionsNotificationsComeInTheOrderOfItsStatements` in `test/sql`. `TestOneStatementNotifiesFromSeveralShards` is expected to fail.

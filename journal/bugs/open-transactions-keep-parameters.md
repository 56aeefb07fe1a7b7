# Open transactions kept their parameters

**Found by** a model testing clients at their limits.

**How it showed.** 2,000 sessions that were idle in a transaction, each after one answered query with a parameter of 1 MB, kept 2 GB of a gateway. No limit counted it. An idle session also kept its last error, however large.

**Cause.** A branch points to its last call, and a transaction keeps its batches in order to reuse them. Both had the statement's text and values, and so had the unnamed portal. A failed call had its error.

**Fix.** A batch with a statement of 4 kB or more gives up its texts and values when it is closed, and that portal its arguments at the end of the client's batch. A retry reads them from the kept input, which the budget counts. An error's texts are cut to 4 kB once the client has them.

**Left.** A shard node keeps a writer's last request until the next one or the commit, which its backends bound. A named portal keeps its arguments, as in PostgreSQL.

**Cost.** A comparison for each statement.

**Test.** `TestOpenTransactionsKeepNoParameters` in `test/session`.

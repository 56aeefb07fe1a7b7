# A block that became read-only late refused code that writes nothing

**Found by** a model trying to break recent fixes.

**How it showed.** After `BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY`, after that mode was set behind a query, or after a function had set it, 25006 came for a `CALL`, a `DO`, `LOCK`, and a function that could write but did not. PostgreSQL runs these.

**Cause.** Shards learn the mode only with a block's first statement. For a mode that they did not know, the gateway refused whatever may write. [An earlier fix](function-read-only-is-ignored.md) had widened that.

**Fix.** Under such a mode, each statement or fetch that may write runs in a savepoint of the gateway's, which a branch follows with `SET TRANSACTION READ ONLY`. PostgreSQL then judges, and the gateway's own refusal is gone. One savepoint for all later statements would have had to be ended before the commit, on every path to it, since the outcome row is a write.

**Cost.** Such a statement is not pipelined, and takes one more round trip for each shard that the transaction has reached.

**Tests.** `TestCodeThatWritesNothingOnceABlockHasBecomeReadOnly` in `test/transactions`, and `TestALateReadOnlyModeJudgesAsPostgresDoes` in `test/session`. The latter took `lo_create` over from a test that wanted 25006: PostgreSQL 15 allows it in a read-only transaction.

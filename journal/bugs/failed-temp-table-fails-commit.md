# A temporary table that was never made fails the commit

Found by a model that tested savepoints. 0.6.0 has it too.

**How it showed.** `CREATE TEMP TABLE` failed in a savepoint, which was rolled back. A commit across shards then got 0A000, unless shard 0 happened to be its home.

**Cause.** PostgreSQL prepares no transaction that has touched a temporary object, whatever became of that. The session made shard 0 the home only after a creation had succeeded.

**Fix.** It does so once such a statement has been sent.

**Test.** `TestATemporaryTableThatWasNotMadeLetsItsTransactionCommit`.

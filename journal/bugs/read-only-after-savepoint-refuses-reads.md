# A block that becomes read-only late refuses code that writes nothing

**Still open.** It loses nothing and answers nothing wrongly.

**Found by** a model trying to break recent fixes.

**How it shows.** After `BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY`, or after a function has set that mode, 25006 comes for a `CALL`, a `DO`, `LOCK ... IN ACCESS SHARE MODE`, and a function that could write but does not. PostgreSQL and the last release run these. When the mode is set after a query, the last release refuses them too. `BEGIN READ ONLY`, or setting the mode straight after `BEGIN`, avoids it.

**Cause.** Shards learn the mode only with a block's first statement. For a mode that they do not know, `checkReadOnly` in the gateway refuses whatever may write. That now covers a mode set under a savepoint before the first query, and [one set by code](function-read-only-is-ignored.md).

**What to try.** Send the mode to the shards whenever it changes, inside the same savepoint, and let PostgreSQL judge each write. A shard that joins later needs the savepoints and the modes in their order. This has not been tried.

**Test.** `TestCodeThatWritesNothingOnceABlockHasBecomeReadOnly` in `test/transactions`.

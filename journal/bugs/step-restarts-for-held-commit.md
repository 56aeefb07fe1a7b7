# A write in WITH gets 40001 where PostgreSQL waits

**Still open.** It loses nothing and answers nothing wrongly, and in autocommit it is retried silently.

**Found by** a model trying to break [the fix for defaults that read a table](default-that-reads-a-table-has-no-snapshot.md), which widened it.

**How it shows.** At `READ COMMITTED`, `WITH d AS (DELETE ...) INSERT ...` across shards waits for a row. When the row's holder commits, the statement gets 40001. That takes a later step which needs the statement's snapshot, and an `INSERT` whose default reads a table now does. Before, it had none, and stored stale values.

**Cause.** A branch keeps a snapshot for a later step by holding back commits on what the statement reads. Each step claims what the whole statement reads, so the holder's commit is among them.

**Not tried.** It takes three changes together: claims for each step, a hold that lets go of a step's tables once that has its snapshot, and a test of whether the holder's commit really is held back. Narrower claims are where the wrong answers came from, and nothing checks those of single steps against PostgreSQL. A holder that commits on several shards would still cause it.

**Test.** `TestWriteInWithWaitsForARowThatLaterStepsDoNotRead` in `test/transactions`, which is expected to fail.

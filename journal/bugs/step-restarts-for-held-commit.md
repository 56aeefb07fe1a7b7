# A write in WITH gets 40001 where PostgreSQL waits

**Still open in part.** It loses nothing and answers nothing wrongly, and in autocommit it is retried silently.

**Found by** a model trying to break [the fix for defaults that read a table](default-that-reads-a-table-has-no-snapshot.md), which widened it.

**How it shows.** At `READ COMMITTED`, `WITH d AS (DELETE ...) INSERT ...` across shards waits for a row. When the row's holder commits, the statement gets 40001. That takes a later step which needs the statement's snapshot, and an `INSERT` whose default reads a table now does. Before, it had none, and stored stale values.

**Cause.** A branch keeps a snapshot for a later step by holding back commits on what the statement reads. Each step claimed what the whole statement reads, so the holder's commit was among them.

**Fix.** At `READ COMMITTED` a step claims only the tables that it reads itself, by the analysis that decides whether it needs a snapshot at all. Once a step has its snapshot, the hold narrows to what the later ones read.

**What is open.** If the holder has changed that too, the statement must see its row but not its other writes. A backend at that level cannot be given such a snapshot, so the statement restarts. It also does if a shard looks at the wait just while the holder is committing on several shards.

**Test.** `TestWriteInWithWaitsForARowThatLaterStepsDoNotRead` in `test/transactions`. `TestWriteInWithWaitsForAWriterOfWhatLaterStepsRead` shows what is open.

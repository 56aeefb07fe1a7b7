# `VACUUM FULL` gave 08007 without an id

Found by a model testing transactions.

**How it showed.** Beside another session's open DDL, `VACUUM FULL` and `REINDEX` did their work, and then got a bare 08007 at their `lock_timeout`.

**Cause.** They end by raising the schema's version, which takes the lock for DDL. Any failure there was turned into 08007, so as not to look as if nothing had been done.

**Fix.** The error stays what it was, and the id reads as `aborted`. These statements change no data, and one that failed between two shards has always been reported so. A real doubt about that last commit still gives 08007, now with its id.

**What stays.** They wait for unrelated DDL, which PostgreSQL does not. Leaving the version alone was considered, but `TRUNCATE` learns which tables it has emptied by comparing their files with those in the catalog.

**Test.** `TestARebuildThatWaitsForOtherDDLFailsPlainly` in `test/schema`.

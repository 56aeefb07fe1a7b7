# The feed's position failed once any table had been locked

**Found by** a model that asked for the position beside each kind of DDL, in this release and the last.

**How it showed.** A `REPEATABLE READ` transaction read a table. Another then ran `TRUNCATE`, `DROP TABLE`, a rewrite or `LOCK` on any other. `pg_current_wal_lsn()` in the first gave 40001, "the schema is changing", after 7 s. The last release answered at once.

**Cause.** The position comes from a survey at the transaction's snapshot, which may read any table as far as a shard knows. A first read under a snapshot from before a table's lock is refused, to be sent again with a later one. A snapshot that was given cannot become later, and each of the session's 100 tries began a new survey.

**Wrong guess.** That the survey had an old version of the schema. It has none; the refusal only comes as the same error.

**Fix.** An attempt with a given snapshot is not renewable. It runs as it would have after two renewals.

**Test.** `TestAPositionOutlastsALockOnAnotherTable` in `test/feed`.

# A lock that nobody had held restarted its taker

**Found by** a model testing isolation.

**How it showed.** 40001 at the next read after `pg_advisory_lock`, for a stranger's insert.

**Cause.** The lock is taken by another transaction than the session's, which knew of no holders. So the session's had to see all commits up to the present.

**Fix.** Shard 0 answers with the [granted](function-lock-misses-its-holder.md) lock's last holder.

**Test.** `TestASessionsLockShowsOnlyItsHolders` in `test/lockrule`.

**Cost.** A search of the ledger for each lock, in place of a tick.

# Work and its unlock in one batch committed after the lock was lost

**Found by** a model trying to break [the fix for lost advisory locks](advisory-lost-under-work.md).

**How it showed.** Shard 0's primary dies under `INSERT ...; SELECT pg_advisory_unlock(1)`. Another session takes the lock and does the job, and the first commits too.

**Cause.** The commit's guard went with the last lock, even when the unlock had just found that lock gone. The first fix took an unlock that returns false as warning enough, but in a batch the client hears of it only after the commit.

**Fix.** Giving up locks that were lost fails an open transaction that has written. `pg_advisory_unlock_all` now asks whether they still stand, too.

**Cost.** One more round trip for that call in the middle of a batch.

**Test.** Two more cases of `TestWorkUnderWayDoesNotCommitOnceItsAdvisoryLockIsLost` in `test/schema`.

# A standby that lost one file a third time stayed damaged

Found by a model running the long tests, in `TestAnnouncedPointsRestoreUnderDamageAndOutages`.

**How it showed.** At the 36th point, a standby's table had been cut for the third time in eight minutes. It said so, and took no new copy. The shard would have had two sound members for the rest of the hour. Whether a member is struck three times depends on who leads, so earlier runs had passed.

**Cause.** A member gives up after two copies for the same sign of damage, taking it to be on every member, as a bad index can be. But both copies had mended it. The sign names only the file, so new damage there looked like the old.

**Fix.** The limit spares damage that condemns the member. That is judged against the disk's own past, and a source that had it would not have vouched for the copy.

**Cost.** A disk that keeps losing files is copied to each time. Damage that only PostgreSQL's errors show, with the same words three times in an hour, still waits.

**Test.** `TestStandbyThatKeepsLosingOneFileCopiesEachTime` in `test/failover`. Before the fix it waited in vain for the third copy.

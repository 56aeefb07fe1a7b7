# A pipeline's update ran ahead of a lock, lost its row, and was shown

The simulation found it in 1 of 30,000 schedules, at seed 17333 on 40046c7c. A directed schedule shows it on 3ee7572f too, so it is older than the beat. It was not tried on a cluster.

**How it showed.** At `REPEATABLE READ`, a pipeline updates a row on one shard, and then one on another. The second runs first, and loses its branch unnoticed: its backend dies, or its primary is deposed. Another transaction changes that row. A third then locks the first row, and commits. The pipeline gets that lock after it, and yet its client is shown the second row's old version. The commit fails, so nothing wrong is stored.

**Cause.** Keyed writes do not wait for the locks before them, since they keep their rows. The gateway made sure of that only up to the snapshot, and the lock rule needs it up to the holder's commit.

**Fix.** If a lock has met a later holder, and later statements of its wave ran on another shard, the branches are confirmed up to the floor before any result is shown.

**Cost.** One round trip for such a wave. A wave on one shard, or one that comes with its commit, pays nothing.

**Tests.** The directed schedule "an update runs ahead of a lock, and its backend dies", with a planted bug, and `TestWriteThatRanAheadOfALockIsShownOnlyIfItsBranchOutlivedTheHolder`.

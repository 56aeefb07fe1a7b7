# A lone SERIALIZABLE transaction got 40001

**Found by** `TestAdditionsKeepEveryPromise -seed 23430`, on c661e39d. Additions had no part in it. It was never released.

**Effect.** A transaction whose only statements were inserts that failed inside savepoints got 40001 at its commit, with no other client there.

**Cause.** Such an error counts as a read. But inserts need no snapshot, so none had been taken, and the read was certified from timestamp zero. Every earlier commit on the row then conflicted.

**Fix.** A write under a savepoint takes the snapshot first (`mayUndo`), since [undone writes count as reads](undone-writes-were-no-reads.md). Without that condition the seed fails again, and it is now a planted bug.

# Slow login replays wal again

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** On a busy machine, a former primary can replay its WAL up to four times before it counts again.

**Cause.** A login that waits for the page guard's tracker passes for one that a lock keeps out.

**Fix.** None yet. The proposal: catch the tracker up first. In a trial it then replayed once.

**Test.** None yet, since it takes load or a race.

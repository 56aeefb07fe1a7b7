# The guard once let an outdated visibility map pass

**This bug is open,** and may be the test's own.

**How it showed.** `TestClearedBitsOfAMapOutlastARestart` restarts a node, puts an older page of a visibility map back, promotes it and runs `VACUUM`. On an overloaded machine that once succeeded, where the guard must stop it. Forty-eight more runs under load passed.

**What is known.** The node logged no gap in its WAL. A promotion reads the log to its end first, so the flags that a restart sets aside should have been back. Two guesses remain: `setHistory` or `checkHorizon` dropped the bounds, which a sound member has been seen to do before, or the page was in the shared buffers before the test replaced it.

**If it is real,** an index-only scan could show deleted rows from such a page.

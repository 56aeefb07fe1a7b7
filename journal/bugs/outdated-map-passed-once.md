# The guard seemed to let an outdated visibility map pass

**How it showed.** `TestClearedBitsOfAMapOutlastARestart` restarts a node, puts an older page of a visibility map back, promotes it and runs `VACUUM`. On an overloaded machine that once succeeded, where the guard must stop it. Forty-eight more runs under load passed.

**Wrong guesses.** That `setHistory` or `checkHorizon` had dropped the bounds, or that the page was in the shared buffers before the test replaced it.

**The cause was in the test.** One of the node's own queries held a snapshot across the test's first `VACUUM`, which therefore marked no page as all visible. So the "older" map had no bit set, and such a map is always right.

**How we know.** With a snapshot held on purpose, the test fails in the same way, and its log has the failed run's figures. Replay starts at `0/B90DD8` in both, against `0/B93170` in a run that passes. The second checkpoint writes two buffers, not three.

**The fix.** Tests that depend on what a vacuum does wait for older snapshots first.

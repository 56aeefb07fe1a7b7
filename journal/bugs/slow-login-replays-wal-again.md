# A slow login made a member replay its WAL again

**Found by** a model, testing the release 0.6.0 on many machines.

**How it showed.** On a busy machine, a former primary replayed its WAL up to four times before it counted again.

**Cause.** A login that waited for the page guard's tracker passed, after 2 s, for one that a lock keeps out. Learning the position without a login takes two more replays.

**Fix.** After those 2 s the node reads the WAL since the last checkpoint, and gives up only if that leaves a catalog locked. Otherwise it waits for a minute more. Catching the tracker up before the login also cured this case, but not any other cause of slowness, and would have delayed each election.

**Cost.** One more reading of that WAL, beside a login that is slow anyway.

**Tests.** `TestSlowLoginCostsNoFurtherReplay` and `TestOnlyALockOnACatalogMakesAFenceDoWithoutALogin`.

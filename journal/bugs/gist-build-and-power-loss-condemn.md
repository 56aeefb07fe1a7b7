# A loss of power after a GiST build condemned a sound member

Found by a model testing the core. The scrub had caused it.

**How it showed.** An index larger than the buffers was built, and the power failed soon after its commit. The member said that it had lost a page's rows. A shard of one stayed down.

**Cause.** Such a build writes its pages with the false position 1, and logs them at its end. The scrub took any position before the last checkpoint for proof that the page had been synced. The loss of power took the page back, and replay restored it only in memory.

**Fix.** No WAL lies in the first segment, so a position there now counts as unknown.

**Test.** `TestWhatIsLearnedFromTheDisk` in `internal/shard/bounds`.

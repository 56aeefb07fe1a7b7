# Updating and then deleting a parent left an orphan

**Found by** a model testing keys across shards.

**How it showed.** A child that was committed after the deleter's snapshot outlived its parent.

**Cause.** The child had locked the version before the deleter's own update. The examiner followed versions back only through committed updates.

**Fix.** It first follows them through updates that have not committed.

**Test.** `TestTakersInCodeAndThroughKeys/own_update` in `test/lockrule`. The generated table shows it once the holder has left before the lock is asked for. `sluice verify` catches it when planted, but only since a client does nothing but add children.

**Cost.** An examination walks the events of all open transactions, which the history's limit bounds. It was not timed.

# A sequence gave a value twice after an EXCEPTION block

**Found by** a model testing the core.

**How it showed.** On a shard other than 0, a function inserts in a loop, and some of its blocks fail after drawing a serial. 100 draws gave 86 values. The usual loop that retries on `unique_violation` drew the same id until its timeout.

**Cause.** A statement that draws many values gets a run of them from shard 0. Its place in the run was kept in a local setting, which PostgreSQL puts back when a block fails.

**Fix.** The setting now holds only the run's start. The place is how often the transaction has read the page of the sequence's local copy since then, which each draw does once and no rollback undoes. If that count stands still or jumps, the run is left, so it can cost a gap but never a repeat.

The dummy value that each draw takes from the copy would have served as the place too. But all backends share the copy, so eight loads at once would have used up ids eight times as fast.

**Cost.** A run that was fetched inside a failing block is lost: 300 draws with 60 failures used 306 values. The first test wanted no gap, and was wrong to.

**Test.** `TestAValueDrawnInABlockThatFailsIsNotGivenAgain` in `test/schema`.

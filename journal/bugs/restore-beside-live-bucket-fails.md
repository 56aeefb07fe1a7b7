# A restore from a slow bucket failed while the old cluster ran

**Found by** a model testing the operator's tools.

**How it showed.** With 0.7 s for each of its requests, two restores of three failed with "file does not exist". The archive was sound.

**Cause.** The last part of a growing file is replaced about once a second, under a new name. The reader listed the parts and then read them, three times over, and each listing was outdated before it was used.

**Fix.** Versions count up by one, so a reader that misses a part asks for its next 16 versions at once, and takes the latest. More tries would not help where every request is slower than the writer. Keeping old versions for a while would, but changes what is stored and who removes it.

**Cost.** Sixteen more requests for a part that has gone. A reader that is more than 16 versions behind three times in a row still fails.

**Test.** `TestAFileIsReadThoughItGrowsAfterEachListing` in `internal/archive`.

# Large changes in a row stopped a stream for good

**Found by** a model reading the feed.

**How it showed.** After four rows of 70 MB that do not compress, every stream ended with 54000 at that position.

**Cause.** A stream read four chunks at once, whatever their size, and an internal read returns at most 256 MiB. One change may have 496.

**Fix.** A chunk is read in pieces of 4 MiB. Nearly all have one.

**Tests.** `TestLargeChangesInARowAreStreamed` and `TestAChunkIsReadInPieces` in `test/feed`.

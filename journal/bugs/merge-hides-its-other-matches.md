# A MERGE off the shard key hid some of its writes from readers

Found by reading, after a tester had asked which keys such a step claims. No release had it.

**How it showed.** A `REPEATABLE READ` transaction read a row, a `MERGE` changed it, and the transaction then read the new value. It had updated another row in between, which moved its snapshot.

**Cause.** A source row goes to a shard once, by the key of one of its matches there. The step claimed only those keys. So the ledger did not know of the other matches, and let snapshots move past their change. `SERIALIZABLE` certifies by the same claims.

**Fix.** The step claims all keys.

**Test.** `TestAMergeOffTheShardKeyConflictsWithReadersOfAllItsMatches` in `test/sql`.

**Siblings.** The other new writes were read for the same two faults, and none was found. The steps of one write join their keys, and their text is sifted as a whole. A join's locks go by listed rows, whose unique index no stray can share. An upsert claims all keys once it has met a row. `TestWritesClaimAllTheirKeys` and `TestWhatAWriteSetsOffMissesStrays` try them.

# A MERGE off the shard key hid some of its writes from readers

Found by reading, after a tester had asked which keys such a step claims. No release had it.

**How it showed.** A `REPEATABLE READ` transaction read a row, a `MERGE` changed it, and the transaction then read the new value. It had updated another row in between, which moved its snapshot.

**Cause.** A source row goes to a shard once, by the key of one of its matches there. The step claimed only those keys. So the ledger did not know of the other matches, and let snapshots move past their change. `SERIALIZABLE` certifies by the same claims.

**Fix.** The step claims all keys.

**Test.** `TestAMergeOffTheShardKeyConflictsWithReadersOfAllItsMatches` in `test/sql`.

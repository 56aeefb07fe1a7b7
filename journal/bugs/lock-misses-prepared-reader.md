# LOCK missed a reader that had prepared, and a reader missed the lock's holder

The mechanism below has been replaced by [one rule for table locks](../table-locks.md).

**Found by** a model trying to break [the narrowing of the check for readers](lock-fails-unrelated-writers.md), which caused the first part.

**How it showed.** A buyer that had read the sale was between its prepare and its decision when the seller locked the sale. The seller counted no order, and both committed.

**Cause.** A reader was now marked only for lockers that it met at its vote. The guess was that a later `LOCK` waits for every prepared transaction. It does not once the home has promised a later timestamp.

**Fix.** A lock marks the pending commits that have read its tables.

**A second part.** The same tester's load then still missed an order in 1 of 416 sales. Reading showed that a read which waits for a lock keeps the snapshot that it had imported, so it finds the sale open, and counts as later than the lock. At `READ COMMITTED` such a read now runs again. Otherwise it counts as earlier than the lock, so that its transaction cannot write what the locker has read. The load then missed nothing in 2,366 sales. A test forces this order only at `REPEATABLE READ`, so it is not proved that it caused that one miss.

That part was [incomplete, and too strict](read-behind-lock-misses-holder.md).

**Cost.** None that shows.

**Tests.** `TestALockWaitsForAReaderThatHasVotedAlready` in `internal/shard/core`, and `TestReaderBehindALockSeesItsHolder` in `test/transactions`.

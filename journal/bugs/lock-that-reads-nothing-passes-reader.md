# A buyer ordered after the sale had been locked, closed and counted

**Found by** a model reading the rule for readers, which listed this as a feature.

**How it showed.** A buyer reads that a sale is open. A seller runs `BEGIN; LOCK sales; UPDATE sales ...; COMMIT`, and counts the orders in its next transaction. The buyer's order then commits. It took plain SQL, at either level.

**Cause.** A reader was failed only if the locking transaction itself had read what the reader wrote.

**Fix.** [One rule for table locks](../table-locks.md), in which what the locker did does not count.

**Cost.** A writer that is open across a lock on a table that it read gets 40001.

**Test.** `TestWriterRestartsIfATableThatItReadWasLocked` and `TestNoOrderFollowsTheCountOfItsSale` in `test/transactions`.

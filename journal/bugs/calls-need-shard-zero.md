# DO, CALL and EXECUTE needed shard 0

**Found by** a model recording histories under faults on the release 0.6.0.

**How it showed.** While shard 0 was down they got 40001, although their rows were on other shards. The same code worked as a function.

**Cause.** Each asked shard 0 by its number, where other statements take a stand-in.

**Fix.** A block or procedure that names no plain table, sequence or catalog runs on another shard while shard 0 is silent. So does the check of `EXECUTE`'s arguments, unless they have users' types, whose ids differ between shards.

**Cost.** None.

**Test.** `TestCallsWhileShardZeroIsDown` in `test/known`.

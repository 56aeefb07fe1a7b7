# A reader that went on to write got 40001 for others' open transactions

**Found by** a model checking recorded histories.

**How it showed.** Once 112 were open on a shard, it failed within 250 ms.

**Cause.** Any write after a first statement counted as keeping backends elsewhere, and so gave up early to break a gridlock.

**Fix.** The gateway says whether it does. One that keeps none waits 30 s.

**Cost.** A flag in each request.

**Test.** `TestAReaderThatGoesOnToWriteWaitsForABackend` in `test/transactions`.

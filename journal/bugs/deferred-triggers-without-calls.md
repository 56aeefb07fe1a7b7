# Deferred triggers that make no calls fire by shard

Found by models that checked the manual's promises.

**How it shows.** Six statements insert the keys 1 to 6, and a deferred trigger logs each on its own shard, with a serial number. By those numbers the keys are 3, 4, 1, 2, 5, 6.

**Cause.** Only triggers that call wait for their turn. The others fire on all shards at once.

**What was weighed.** A call for each row made bulk writes beside an idle trigger 10 to 60 times slower. Treating such a trigger as one that calls would give it turns more cheaply, but also that code's refusals, such as that of a `COPY` over 64 MiB.

**Fix.** Each statement [queues a turn](../deferred-turns.md), and only the commit waits for the gateway.

**Test.** `TestDeferredTriggersThatMakeNoCalls` in `test/calls`.

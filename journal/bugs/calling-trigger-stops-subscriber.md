# A trigger that calls stopped a subscriber

**Found by** a model testing the feed.

**How it showed.** `UPDATE t SET rank = rank - 1`, with a `BEFORE` trigger that writes on other shards, reached the subscriber shard by shard. It stopped with 23505.

**Cause.** The merge ordered changes by their keys only within a batch. Each call starts another, and the statement's shards take turns.

**Fix.** After a call, claims carry the batch in which their statement began. A change waits for those of the same statement, and the shard that frees its value goes ahead, even into later batches.

**Left.** It does not go past a call that frees a value or moves a row, since two changes of one row could then pass each other silently. The subscriber stops as before.

**Cost.** 16 bytes for each such claim, and a second scan of the changes in each round.

**Test.** `TestAValueIsHandedOnBesideATriggerThatCalls` in `test/feed`.

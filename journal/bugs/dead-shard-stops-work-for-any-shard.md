# Work that any shard could do waited for a dead one

**Found by** a model checking recorded histories.

**How it showed.** `SELECT 1` waited 10 s for a hung shard and got 40001. So did the commit of a transaction that had only read its id.

**Cause.** A retry waited for the lost shard first. And a commit's record went to the shard that the session's number picked.

**Fix.** A retry that has written nothing goes on at once, and waits only if it needs that shard again. The record goes to one that serves.

**Cost.** None.

**Test.** `TestWorkThatAnyShardCanDoNeedsNoneInParticular` in `test/failover`.

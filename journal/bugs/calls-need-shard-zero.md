# Calls need shard zero

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** While shard 0 is down, `DO`, `CALL` and some uses of `EXECUTE` get 40001, although their rows are on other shards. Call a function instead.

**Cause.** Each asks shard 0 by its number, where other statements take a stand-in.

**Fix.** None yet. The proposal: let any shard do.

**Test.** `TestCallsWhileShardZeroIsDown` in `test/known` is expected to fail.

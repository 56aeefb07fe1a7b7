# Hot shard restarts strangers

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** One shard is far slower than the rest under load, and a transaction that waits for it keeps one of another shard's last backends.

**Cause.** The [bulkhead](../bulkhead.md) treats a slow shard as it does a silent one.

**Fix.** None yet. The proposal: spare exposed transactions unless the shard is silent, and keep new ones for a slow shard at the gateway instead.

**Test.** None yet, since it takes load or a race.

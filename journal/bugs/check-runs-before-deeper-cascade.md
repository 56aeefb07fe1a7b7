# A key was checked before a deeper cascade

Found by a model testing keys across shards.

**How it showed.** Deleting a user gave a false 23503 for a ticket that a cascade of the second level would have removed.

**Cause.** The notes of a cascade within a shard came with the statement's own, and were checked in the first round.

**Fix.** They get the place that their keys give them in [the agenda](restrict-yields-to-cascade.md).

**Tests.** `crossing_queue.sql`.

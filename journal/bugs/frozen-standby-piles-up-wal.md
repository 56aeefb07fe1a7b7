# A standby whose node is frozen keeps all WAL

**This bug is open.** It loses nothing.

**Found by** a model trying to break [the reading of written pages](../written-pages.md), which caused it.

**How it shows.** With `--max-wal-mb 32` and 600 MB of writes, such a standby held 616 MiB of WAL, where it had held 36.

**Cause.** A slot keeps the WAL until the node has read it. Only the node moves that slot, while its PostgreSQL goes on streaming. The limit is half of the disk's free space.

**Not tried.** PostgreSQL has one limit for all slots. A lower one on standbys would bring back [the loss that the slot prevents](growth-unmeasured.md).

**Test.** `TestWALOfAStandbyWhoseNodeIsFrozen` in `test/failover`.

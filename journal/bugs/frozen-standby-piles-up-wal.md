# A standby whose node was frozen kept all WAL

**Found by** a model trying to break [the reading of written pages](../written-pages.md), which caused it.

**How it showed.** With `--max-wal-mb 32` and 600 MB of writes, such a standby held 616 MiB of WAL, where it had held 36.

**Cause.** A slot keeps the WAL until the node has read it. Only the node moves that slot, while its PostgreSQL goes on streaming. The limit is half of the disk's free space.

**Fix.** The primary now [hears from each standby's node](last-moment-of-wal.md) at every flush. Once that has been silent for 4 s and half of `--max-wal-mb`, the primary ends the standby's stream, and refuses it until the node answers. So the standby is away, like one whose node has died.

**Cost.** A node that is frozen through more than about one and a half times `--max-wal-mb` of writes may need a new copy.

**Not chosen.** PostgreSQL has one limit for all slots. A lower one on standbys would bring back [the loss that the slot prevents](growth-unmeasured.md).

**Test.** `TestWALOfAStandbyWhoseNodeIsFrozen` in `test/failover`.

# An outdated visibility map was never noticed

Found by a model testing the core under disk faults.

**How it showed.** One member's map was put back to its state before a `DELETE`. That member stayed healthy, and as the primary its index-only scans returned the deleted rows.

**Cause.** The scrub left maps out. Their positions would not have helped: clearing a bit gives the map's page no new one.

**Fix.** The scrub compares each table's pages with the map. A page that lacks its all-visible flag while its bit is set is damage, if neither has changed since the last checkpoint. The member hands over and copies anew. It does not stop at once, since faults of PostgreSQL's have left such bits too, on all members alike.

**The rest.** That left the time until the scrub comes by, and clusters without checksums. Now a map is also compared, as it is read, with [the bits that the WAL has cleared](../page-bounds.md) (`TestOneLostWriteStopsTheNextRead`).

**Test.** `TestOutdatedVisibilityMapIsDamage` in `internal/shard/postgres`.

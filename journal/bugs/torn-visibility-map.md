# A loss of power that tore a visibility map made all three members damaged

**Found by** a model testing losses of power.

**How it showed.** The power failed while each member was writing the same page of a table's visibility map, and half of it reached the disks. After the restart all three called themselves damaged, and the next failover found no primary.

**Cause.** PostgreSQL clears a map's bits without logging an image, so replay does not mend such a page. It reads it as zeros, with a warning whose code and source are those of a corrupt table.

**Fix.** Before a node first starts PostgreSQL, and after a copy or a rewind, it writes zeros over the pages of visibility and free space maps that fail their checksums (`postgres/mend.go`). That is what PostgreSQL would read there.

**Not chosen.** Ignoring the warning leaves the page on the disk, where it fails every base backup and copy until a vacuum writes it. So a map that goes bad under a running node still counts as damage.

**Cost.** A node that starts reads all maps: 0.3 GB for each TB. Index-only scans read the table's pages that a cleared page covers, until the next vacuum.

**Test.** `TestMapsThatALossOfPowerHasTornAreNoDamage` in `internal/shard/postgres`.

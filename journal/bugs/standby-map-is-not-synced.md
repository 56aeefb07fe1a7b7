# A standby's visibility maps stayed unsynced after a clean restart

**Found by** a model testing losses of power, on PostgreSQL 16 and 17.

**How it showed.** The cluster was stopped and started, the standbys passed a checkpoint, and power failed within about 30 s of the stop. Their maps then called changed pages all-visible. For about a second, an index-only scan counted deleted rows. Then the scrub found the damage, and each standby took a new copy.

**Cause.** A fault of PostgreSQL's. A standby that has no new checkpoint syncs nothing when it shuts down, and skips the sync of its data directory at the next start. Replay writes the tables' pages again. But it finds a map's bit clear already, in the kernel's cache, so no restartpoint syncs that file.

**Fix.** Before it starts a server that was shut down in recovery, the node syncs its visibility maps (`postgres/recovery.go`). A sync of the whole file system would also wait for other programs' writes.

**Cost.** Such a start takes one `fsync` for each map.

**Test.** `TestStandbyThatWasShutDownSyncsItsMaps` in `internal/shard/postgres`. It asks the kernel for unsynced pages, so it is skipped before Linux 6.5 and on files in memory.

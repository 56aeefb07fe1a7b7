# Archiving stopped for good once the folder of points was lost

**Found by** a model testing the operator's tools.

**How it showed.** After `points` was removed from an archive on a disk, `status` said `no such file or directory` at every attempt, and no point came until a primary restarted. `restore --to latest` failed too, although the file `latest` names a whole point.

**Cause.** A shipper that misses a file opens the archive again, which makes its folders. But no shipper looks into `points`, and the publisher only began a new file there.

**Fix.** After a file has gone, the publisher makes the folder for its next point. It does not do so at once: the whole archive may have been unmounted, and the cutter checks its identity before each point. A restore takes a missing folder for an empty one.

The sibling, found by reading, was the folder of base backups. Its loss was noticed only through the loss of the current base, so a shard that had none yet failed to take one for ever. The shipper now looks for the folder after such a failure.

**Cost.** None.

**Tests.** `TestPointsGoOnAfterTheirFolderIsLost` in `internal/archive`, which failed first, and `TestTheArchiveGoesOnAfterLosingAnyFolder` in `test/backup`. No test forces the sibling's order.

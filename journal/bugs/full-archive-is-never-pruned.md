# Nothing was ever removed from a full archive

**Found by** a model testing the operator's tools.

**How it showed.** The archive's disk was too small for `--archive-keep`, and filled. The operator restarted with a much shorter one. Nearly all of the archive was now too old, yet nothing went, and no point ever came again.

**Cause.** Two guards, both added against removing too much. Shard 0 pruned only while its shipper had no failure, so as never to prune [another cluster's archive](old-disks-mix-into-archive.md), and a full disk is a failure. And a point's age [in ticks](clock-jump-prunes-archive.md) was measured from the latest point, which stood still.

**Fix.** The shipper notes that the archive is this cluster's once it has passed every check, even if the term's first file cannot then be written. Pruning needs only that, and the same identity now. Age is measured from the oracle's latest tick.

**Cost.** Points now age out while no new ones come. The latest still always stays, with its file of points and all that they need.

**Test.** `TestAShorterRetentionMakesRoomInAFullArchive` in `test/backup`, which failed first.

# A jump of shard 0's clock emptied the archive

A model that read the code suspected it. It was shown in a test of the package, not on a running cluster.

**Cause.** Retention went by the wall clock alone. With that a week ahead, all but the last file of points went, and their base backups and WAL with them.

**Fix.** A point goes only if the cluster has also run for `--archive-keep` since, by its ticks, which no wall clock moves. The first attempt removed nothing from an idle cluster, since a point's tick was that of its last commit. It is now the oracle's latest.

A sibling: after a clock has gone back, a point is stored under a later time than it was taken at, but `status` named the earlier. A restore to that gave an older point. It now names the stored time.

**Cost.** A cluster that is often stopped keeps more. Points have since been given [their true times](clock-jump-hides-restore-points.md).

**Test.** `TestAClockThatJumpsAheadRemovesNoPoint` in `internal/archive`.

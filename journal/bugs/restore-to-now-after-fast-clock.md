# A restore to the present time gave an older state

**Found by** a model testing restores beside clock jumps. The archive lost nothing, and `--to latest` was right.

**How it showed.** The clock ran 30 s ahead for three points and was set right. 1,000 rows were then inserted and archived, and the cluster was stopped. A restore to the present time, which the fast clock had already shown, had none of them. The time that it printed looked recent.

**Cause.** `Find` in `internal/archive` preferred a point whose clock showed the moment to one that only precedes it. No right clock shows a moment at which the cluster is down.

**Fix.** The archive cannot tell which clock was wrong. Preferring the latest point would give the mistake back to someone whose clock was behind at the end. So `Find` refuses, and names both points. Either time then names its own point. `TestAMomentThatCanMeanTwoPointsIsRefused`.

A stop in the middle of an archive looks like a slow clock that was set right, for which the old answer is the right one. So the first point of each of shard 0's terms now says that the cluster may have been down before it.

**Old archives.** Releases up to 0.5.0 dated each point after the last, so the points that follow a fast clock bear its time, and a restore to an earlier moment missed them. Taking each change of shard 0's timeline for a stop would not help, since those points lie after the moment, and so do not pass it.

They can be recognised, being a microsecond apart. We first thought that this took reading all later points, and refusing every earlier moment. But stops only add time, so the ticks since the archive's first point tell how early a point can have been made. `Find` reads on only while that is before the moment, which is for as long as the cluster has been down in all. If it meets such a point, it refuses and names both ends. A later release's mark of a term ends the search.

Dating them anew by the ticks would give an answer in place of a refusal, but a wrong one if the cluster had been down. A restore reads two more files of points. `TestAnOldArchiveOfAClockThatWasFast` in `test/backup`.

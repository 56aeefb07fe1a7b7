# A restore to the present time gave an older state

**Found by** a model testing restores beside clock jumps. The archive lost nothing, and `--to latest` was right.

**How it showed.** The clock ran 30 s ahead for three points and was set right. 1,000 rows were then inserted and archived, and the cluster was stopped. A restore to the present time, which the fast clock had already shown, had none of them. The time that it printed looked recent.

**Cause.** `Find` in `internal/archive` preferred a point whose clock showed the moment to one that only precedes it. No right clock shows a moment at which the cluster is down.

**Fix.** The archive cannot tell which clock was wrong. Preferring the latest point would give the mistake back to someone whose clock was behind at the end. So `Find` refuses, and names both points. Either time then names its own point. `TestAMomentThatCanMeanTwoPointsIsRefused`.

A stop in the middle of an archive looks like a slow clock that was set right, for which the old answer is the right one. So the first point of each of shard 0's terms now says that the cluster may have been down before it.

**Left.** Points that earlier releases wrote do not say that, so a moment within one of their stops still gets the fast clock's point.

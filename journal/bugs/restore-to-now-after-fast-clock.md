# A restore to the present time can give an older state

**This bug is open.** The archive loses nothing, and `--to latest` is right.

**Found by** a model testing restores beside clock jumps.

**How it showed.** The clock ran 30 s ahead for three points and was set right. 1,000 rows were then inserted and archived, and the cluster was stopped. A restore to the present time, which the fast clock had already shown, had none of them. The time that it printed looked recent.

**Cause.** `Find` in `internal/archive` prefers a point whose clock showed the moment to one that only precedes it. No right clock shows a moment at which the cluster is down.

**Not tried.** Preferring the latest point for any later moment. If the clock was behind at the end, that would give the latest state for every true time, with the mistake that the restore should undo. Refusing and naming both points would be safe.

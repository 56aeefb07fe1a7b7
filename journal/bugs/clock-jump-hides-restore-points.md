# After the clock was ahead, a restore gave the state from before the jump

**Found by** a model testing clock jumps.

**How it showed.** The clock was a year ahead for some seconds. A restore to any later time then lacked all that had been committed since.

**Cause.** Times ordered the points, so each was dated after the last: a microsecond later, and next year.

**Fix.** A point keeps its true time. Each step back begins a new **era**, which orders points and their files' names. The first era has the old names, so earlier archives read as before, and one whose times lie ahead mends itself with its next point.

`Find` looks at each place where the clock passed the moment, and prefers, in this order:

1. a point with exactly that time, as `status` announces them;
2. one after which the clock really showed that time, by the ticks, to one where it leapt;
3. of two that showed it, the one that agrees best with the latest point's clock;
4. of two that leapt, as over a stop of the cluster, the nearer.

Pruning takes the last file that is old enough by both clocks, in whatever era.

**Wrong guesses.** The proposal was to take the last point whose time fits. After a clock that was briefly *behind*, that is a later state, with the very mistake that the restore should undo. The property test then found two cases in which a lost file let a leap pass for the answer.

**A sibling.** A base backup that was dated next year put off the next for a year, and with it all pruning of WAL. Its age now goes by the steady clock. That has no test of its own.

**Cost.** A restore reads up to four files for each era. Points that an earlier release has misdated keep those dates.

**Tests.** `TestAClockThatWasWrongHidesNoLaterPoint`, `TestPointsThatLieAheadAreFoundAndRemoved` and their neighbours in `internal/archive`.

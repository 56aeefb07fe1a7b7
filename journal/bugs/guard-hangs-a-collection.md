# The page guard hangs its node in a collection

It cost time, and no answer was wrong. No release had it.

**Found by** one run in 25 of a load of eight sessions, which used three times the usual processor time. The stall log showed 5.3 s with one collection and one busy thread.

**How it shows.** The node answers nothing for seconds, so its links close, and in a shard of three it would be replaced. A test of the guard's threads took 3 to 21 s where it now takes 0.4. It passed all the same, and we had put its time down to a crowded machine.

**Cause.** Go had stopped the thread that held the [line's](../guard-turns.md#busy-backends-changed-places-at-each-page) lock, and waited for another that spun for it. That loop was inlined down to a raw `sched_yield`, so it had no call at which Go looks. Go's signal nearly always arrived within the system call, where it cannot stop a goroutine.

**Fix.** `yield` is no longer inlined.

**Test.** `TestGoCanStopAThreadThatWaitsForTheLine`, which hangs without the fix.

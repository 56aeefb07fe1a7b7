# One fault under overload left a backlog for good

**Found by** a model running 64 shards on separate machines.

**How it showed.** After a zone was cut off for 20 s the median was 15 s, to the end of the run. On one machine a gateway's restart did the same. The benchmark's progress also showed no refusals, since it booked them to the second in which they were due.

**Cause.** A gate refused only clients that it had seen pause, and behind a backlog none does.

**Fix.** It [refuses any crowd](../any-crowd.md) that does not shrink. The progress counts refusals as they come.

**Cost.** A closed loop with over 400 sessions waiting at one gateway is refused, unless that has `--admission-delay 10s`.

**Test.** `TestABacklogThatNewSessionsBringIsShed` and `TestAnOverloadIsShedAgainAfterALongOutage` in `internal/gateway/admit`.

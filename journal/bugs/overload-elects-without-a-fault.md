# A primary was replaced with no fault, on an overloaded machine

It cost a failover, and lost nothing.

**Found by** `TestPrimaryFarFromItsStandbysMakesWay`, once, at a load over 100 on 32 cores.

**How it showed.** Five seconds after a planned handover, both standbys stopped following the new primary, and one took the next term. The primary had logged no handover and no failure.

**Cause.** Two causes fit, and the logs cannot tell which it was. Each gives such an election in the simulation.

1. A new term made every member forget how late it had been waking. So just after a handover, when a primary has most to do, it had no allowance for a busy machine.
2. In that test all links pass through one process. When that stalls for over 1.1 s, as a network can, both standbys suspect the primary. Whichever then heard the other before the primary took a term.

**Fix.** Only a deposed leader forgets its lateness. And silence counts against a leader only once the network is known to work: a standby that has missed it for 0.5 s begins to beat, and the first word from the other standby leaves the leader 0.5 s more. When only the leader is silent, that ends before the usual 1.1 s, so no failover is slower. A broken link or a resignation gets no such wait. While one standby runs an earlier release, a silent primary is replaced 0.5 s later.

On two shards behind `test/distance/rig`, the rig was stopped ten times for 1.3 to 1.9 s. The highest term went from 3 to 12 before, and now stays at 3.

**What remains** cannot be told from a failure: a primary that alone is silent for 1.1 s with no warning, or for 2.5 s with it.

**Tests.** `TestStalledNetworkElectsNobody` and `TestNewLeaderOfABusyShardStays`.

# Refusals left clients no session to work a backlog off

**Found by** a model, under overload on [64 shards and separate machines](../limits.md).

**How it showed.** With 195,000 statements a second offered and 130,000 served, the median rose from 0.13 s to 15 s within 70 s, beginning before any fault. The gateways were refusing all along, and refused less as it rose.

**Cause.** During refusals a line kept a queue of at least its window's floor. That suits a few lines, but a gateway there has 91, and about 300 of its 1,667 sessions waited in them. With 940 in flight and the rest in hot rows' queues or on the wire, none was idle. So the excess waited in the clients, where no gateway sees it, and the queues never got long enough to refuse it.

**Fix.** Such a queue holds what its line serves in 25 ms, and at least two. Switched on in the middle of a run, that took the waiters from 3,000 or 4,000 to 600, goodput stayed the same, and the backlog shrank from then on.

That left a fault's backlog 25 s to drain. So the higher floors for far shards now hold only while at most seven tenths of a refusing gateway's sessions have places. With the lower floors throughout, the median was back within 10 s of a loss of power, and goodput before it was about 8% lower, in one run each.

**Cost.** None measured for the queues. While its sessions are nearly all busy, a refusing gateway may lose the 6% that the higher floors gain.

**Tests.** `TestRefusalsKeepFewWaitingBeforeManyShards` and `TestFewerAreAdmittedWhileClientsHaveNoSessionLeftToBeRefused`.

# A migration under load stopped the whole cluster

**Found by** a model, running migrations at half of capacity on [64 shards and separate machines](../limits.md).

**How it showed.** Of five `ALTER TABLE`s under load, none succeeded within 24 to 40 s. Goodput fell from 68,000 statements a second to a few hundred, for 15 s and more. Gateways' processors were full, and their links broke.

**Cause.** The search for deadlocks. One shard counted 100,000 probes a second, where it usually has a handful. Thousands of transactions queue behind DDL that insists, and each searches twice a second. The DDL passed each probe on to all 64 shards, and those to hundreds of holders. Every holder that was younger became the origin, so the probe counted as new when it came back to the DDL, and went round again. The few probes that would have ended a deadlock waited behind the rest.

Once that was mended, a migration still took 16 to 26 s. Its holders stood in the queues of the hottest sellers, which move five places a second.

**Fix.** A transaction with precedence answers all probes with a few searches of its own, at most 20 a second. Those find any cycle through it. The first ordinary waiter that such a search meets stays its origin, and the probe returns to it by the one shard where it is in the way. So a search costs a few messages for each holder. A holder that has stood for 0.2 s in a row's queue that moves, and is still third or later, restarts. So does one that a holder waits for: with holders alone, one of them stood for 4 s in a short queue whose head stood in a long one. Behind an idle transaction it stays, as in PostgreSQL. One that waits for a backend gives up after the same time. And once DDL has its locks, it asks the homes of all the commits that it has stranded at once, where it asked one after another.

| Weighed | Against |
| --- | --- |
| Pass on only the youngest origin | A younger waiter outside the cycle hides it. |
| The last waiter before the DDL is the victim | It is a hot row's holder, so the queue behind it would end one at a time. |
| One search in 100 ms | Tried. In one schedule of the simulation a waiter always probed 1 ms after another, and its deadlock lasted 1.8 s. |

**Cost.** Two fields in a probe. A deadlock through DDL takes one more round of messages to find. Holders in long queues get a restart, which is silent unless they have had results.

**Tests.** `attempt/probe_test.go` and `core/obstruction_test.go`. The simulation's `LOCK` and `ALTER` now have precedence, as the real ones do.

# A machine whose clock stopped during a pause gave stale answers

The manual admitted it, by reasoning only. A model fixing elections showed it in both simulations.

**How it showed.** Some hypervisors stop a guest's clock while it is paused. In the election's simulation such a primary woke up within its lease, after another had been elected and had committed, and answered a read without that commit. That took 56 schedules. In the oracle's, 255 of 14,111 ticks were no later than one that had been handed out before they were asked for. It was not shown on real processes, since Linux cannot stop the clock of some only.

**Cause.** Nothing but a lease told a leader that it still led.

**Fix.** After each request the leader begins a *round* (`internal/confirm`). It asks a peer whether that has promised a later term, and the answer waits for a no. A later leader needs the promise of this leader or of both others, so none had served when the request came. Rows, votes, resolutions, lookups, sequence values and ticks all wait for that. The decision to commit does not, since a deposed primary's commit never reaches a standby.

- The round runs while PostgreSQL does the work. One is under way at a time, and requests that come meanwhile share the next.
- It goes to the peer that answered first last time, and after 5 to 10 ms to both. Each 64th goes to both at once, to find the nearer.
- A primary's question names the incarnations that it knows, so a standby that has been replaced cannot uphold it.
- A round at the request's arrival was [not enough](deposed-primary-dates-answer-late.md).
- The lease stays. It still ends a wait that began before an election, and it drives the elections.

**Cost.** An answer takes at least a round trip to the nearest standby, and a tick two round trips where it took one. Across zones that is more than a quick read's own time. A primary whose standbys both stall stops answering reads at once, and not after 700 ms.

We ran both builds in turn, twice, for 5 s on 2 shards of 3 and four cores of a machine that was overloaded with other work. Equal builds then differ by up to half, so the table divides the shard nodes' and meta nodes' processor time by the gateway's, which this change does not touch.

| | Shards, before | After | Meta nodes, before | After |
| --- | --- | --- | --- | --- |
| Point reads, 1 session | 1.34, 1.52 | 1.97, 1.85 | 0.33, 0.34 | 0.35, 0.36 |
| Point reads, 64 sessions | 0.88, 0.81 | 1.38, 0.93 | 0.16, 0.17 | 0.14, 0.19 |
| Transfers, 1 session | 3.66, 3.80 | 3.96, 4.45 | 0.63, 0.74 | 0.80, 0.93 |
| Transfers, 32 sessions | 5.19, 4.67 | 4.94, 5.83 | 0.34, 0.33 | 0.46, 0.50 |

That is about 15% more processor time in all for point reads, and 10% for transfers. On an idle machine with saturated cores it turned out to be [about twice that](../correctness.md#what-the-fixes-cost) for point reads.

**Tests.** The election's simulation stops clocks and makes them jump, and finds a leader that answers on its lease alone as a planted bug. `TestTicksNeverGoBackThoughClocksStop` in `internal/meta/oracle` requires stale ticks without the round, and none with it. `TestLeaseAloneAnswersNoRead` in `test/failover` pauses both standbys of a real primary, and `TestAnAnswerWaitsForARoundThatBeganAfterItsRequest` is in `internal/shard/core`.

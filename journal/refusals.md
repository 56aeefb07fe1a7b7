# Refusals: one patience for each cause, and a bound on reads

*[Any crowd](any-crowd.md) has since replaced the guess between open and closed loops.*

[The rules before these](overload.md#closed-and-open-loops) had four faults. A closed loop of over 2,048 sessions was refused. So was a failover's backlog, once its five seconds were over. With 10,000 sessions a third to two thirds of the goodput was lost, in either loop. And the last fix had been taken back, since its model test failed one run in five.

Local runs have 2 shards of 3 and one gateway on three cores, the client on a fourth, and the data in memory. Other work shared those cores: 300 sessions made from 5,400 to 10,900 statements a second. Each figure is one run of `pellbrook --exports 0`.

## The model had many outcomes

Its sessions were goroutines on a fake clock, and those that woke at one instant ran in the machine's order. They are now coroutines in one queue of events, so a test has one outcome.

That made a rare failure a steady one. Sixteen workers with 50 ms statements answer in step, so every other interval has no answer. Such an interval ended the run of three that begins congestion, and 10,000 sessions waited 31 s with no shard called congested. Silence now ends nothing while some wait. I did not go back to see whether this was why the earlier fix was unstable.

## Reads flooded the shards

I had blamed the cost of 10,000 sessions on their memory and on refusals. A trace of each interval showed otherwise. Reads passed a full window until congestion was seen, and that took 1.0 to 1.2 s, since strain is measured over 100 ms and a scheduler lets some answers through at once. By then 8,000 sessions had places and under 3,000 of them were queued.

The flood also spoiled the evidence. Nobody waited at a congested shard, so the gate counted as calm, and a closed loop's late returns passed for pauses.

| Closed loop of 10,000 | Statements a second | 300 sessions just before | Gateway, µs each |
| --- | --- | --- | --- |
| Reads pass until congestion shows | 5,267 | 8,960 | 160 |
| They pass by at most 100 ms of the rate (kept) | 7,787 | 8,780 | 113 |

## Telling the loops apart

With the crowd at the gate, the old sign works without turnarounds: it grows, while those that were served stay away.

| Cold start | Intervals of 25 ms with that sign |
| --- | --- |
| Closed, 10,000 | about 10, at 30,000 sessions a second |
| Three times capacity, 10,000 | over 20, at 13,000 |
| Three times capacity, 1,667 | about 4 |

A closed loop's start is an open loop at its client's top speed, so no threshold is right for all machines. The sign must last 8 intervals, and one for each 900 sessions. Only a new peak counts as growth, since a starved closed loop's queue grows every other interval.

| Considered | Why not |
| --- | --- |
| A verdict for each session | A light application beside a batch job would be refused, and the job served. |
| One pause is enough | A closed loop that runs a query as it connects, and then waits for its start, has one. |
| Times of arrival from the kernel | They remove the gateway's lateness and leave the client's. |
| Refuse any crowd over 2,048, as before | It refuses a closed loop for ever, to catch what the sign mostly catches. A wait of 10 s is the limit instead. |

The third row stays a miss. A flag that assumed an open loop was tried for it, and left out: it refuses every closed one, and on one machine such a load keeps its goodput by waiting.

## One account of arrears

Three rules had told a stall from an overload: a queue that did not shrink for a second, arrivals over the best rate, and five seconds' excuse. None sees a backlog drain once it is in the clients. The gate now keeps the rate from before the trouble, and adds up what it has served less. A crowd that this sum explains is a backlog, and waits 5 s while the sum grows and 60 s while it shrinks. Any other is a surge.

In the model, a shard at 85% stops for two seconds and is half as fast for two more. That drains with no refusal through 800, 1,667 and 10,000 sessions. A load that doubles during the failover is refused once the sum is paid, and a shard that stays slow is shed.

My first usual rate was a mean over two seconds. It had not learned a load that was a second old, and a hiccup of 0.7 s then refused 1,605. It now rises in 0.2 s and falls slowly.

## Refusing on arrival, by ration

Refusals had three speeds. Now all come on arrival, which in the model takes the admitted p99 to 46 ms.

With a floor of 10,000 refusals a second, a gateway that got only one core spent it all on them, at about 60 µs each, and served 448 statements a second. So the ration follows what is served: twelve for one, and at least 2,000 a second. A ration by the best recent rate was what allowed that collapse, and was dropped.

Half of what a refusing gateway allocated was batches that never went back to their pool. They now do. That was not timed by itself.

## On a quiet machine

Four shards of three and one gateway shared 6 cores, in runs of 6 or 7 s. From 60% of capacity to 300%, 1,667 sessions were served 103% of it with a p99 of 243 ms, and 10,000 were served 80% with 290 ms. Closed loops of those sizes made 86 and 53%. Nothing was abandoned wherever refusals began. Against the aim of 90% and 250 ms, 1,667 sessions hold after a rise in load, and 10,000 do not.

| Cold start | Intervals with the sign | Gateway, µs a statement |
| --- | --- | --- |
| Closed, 1,667 | 1 | 52 |
| 1.5 and 3 times capacity, 1,667 | 2 and 0 | 59 and 52 |
| Closed, 10,000 | 7 | 235 |
| 3 times, 10,000 | 13 | 215 |

That build wanted one interval for each 600 sessions, and so missed the last row: 58% was served, and nothing refused. 900 lies between the last two rows on both machines. It was fitted to those four runs. One more open run had 13 again, and was shed. The closed one was not repeated.

A primary was also killed at 80% of 21,751 statements a second, and 10,903 were refused. That shows nothing of the drain: the capacity was 14,946 just afterwards, so the load could not be served.

On the local cluster, a kill at about 60% left 1,330 sessions waiting and refused nothing. But the sum of arrears came to only 630, partly since it began once the stall had shown. It now starts from the sessions that are held by then. On the quiet machine, a kill at 65% then refused nothing in the measured time.

## What else 10,000 sessions cost

While they wait they hold 166 MB of stacks and about 190 of heap. That left 20 MB for garbage under the gateway's aim, so it collected six times in 16 s, each time through all the stacks. The aim now grows with the waiters past 5,000. In one local pair that made it one collection, and 139 µs of the gateway for a statement in place of 218. While a gateway refuses, few wait, so that case gains nothing from it.

## A verdict that outlived its application

A closed loop of 4,000 sessions was refused 16,000 times a second, and kept 42% of its goodput. I suspected the sign of a growing crowd, but a trace showed it in one interval at most. The loop had begun within five seconds of an open one. The gate remembered that verdict for five seconds without a crowd, and for ever with one.

The gate's verdict now lasts 0.2 s, unless sessions renew it. What lasts is in the sessions: those that wait while the sign shows are marked as having paused. The same sequence then had no refusal.

## A crowd at a few bad shards

At full size, 150,000 statements a second from a cold start passed for a closed loop. Three quarters of the sessions then waited at five or six shards on two slow machines, a quarter of the cores idled, and 58,400 were served. With the verdict forced open it was 103,300. Both are single runs of the earlier gate.

So waiting keeps the goodput only while all shards are full. Where some have room, the slowest sets everybody's rate, in either kind of loop.

| Option | Verdict |
| --- | --- |
| Limit the share of the sessions that may wait for one shard | Every closed loop gathers at its narrowest window, so each would be refused. |
| Refuse at a congested shard that serves no more than the others | The same: a closed loop keeps all rates in proportion, and cannot show whether that shard is 5% weaker or tenfold. |
| Refuse only at a [straggler](bulkhead.md) | The window keeps a weak machine's delay under that threshold. |
| **Refuse at a straggler, or at a saturated shard if there are several machines, if it is no hot spot and its waiters also use other shards** | Chosen. |

In the model, 1,000 sessions share a sound shard and one with a tenth of its speed. The sound one served 406 a second before, and over 2,000 after. **The price** is that a closed loop with over 400 waiting at one gateway can be refused on unequal machines. This has not run at full size.

## Refusals that feed themselves

With 10,000 sessions at about six times capacity, on three crowded cores, one run served a fifth of it. Refusals were at their ration, and the gateway had half of the cores. Admitted work queued behind them, which narrowed the windows to their least.

| Ration under strain | 3 times capacity, 10,000 sessions: served | Admitted p99, ms |
| --- | --- | --- |
| 12 | 102%, and 64 to 94% in another series | 223, 227 |
| 3 | 83% | 1,393 |

Three is too few to clear the arrears from the start. It is now six, which halves the worst case and was not measured by itself.

A refusal costs the gateway about 80 µs here. A third of it is one read and one write, and no other part is over an eighth. Refusing before a batch is bound and routed would save about a quarter, and was not built.

## Beside the earlier gate

Two shards of three and one gateway on three crowded cores, at `--scale 0.003`, in runs of 7 s. Each figure is one run, as a share of what 200 sessions made on the same cluster.

| Load | 961b8715 | This gate |
| --- | --- | --- |
| 2.7 times, from a cold start, 3,000 sessions | 37%, with refusals | 100%, with none |
| From 60% to 3 times, 1,250 sessions | 70%; admitted p99 217 ms | 106%; 193 ms |
| Closed loop of 4,000, just after that | 13%, with refusals | 95% or more, with none |

## A cold start on many shards

At full size, this gate still took 150,000 statements a second for a closed loop: 109,900 were served, 0.8% refused, and the median wait in the clients was 15 s. All sessions were busy within 0.3 s, which should have been long enough for the sign.

But 64 windows at rest have 1,024 places, and a gateway had 1,667 sessions. The sign was looked for only once 100 waited, and only in sessions that had waited. By then the crowd had nearly stopped growing. It now counts from the crowd's first growth, and in each session's first transaction too.

A model of that shape refused nothing before, and was 6 s late after 12. It is now shed, and a closed loop that starts just as slowly is not. The real run was not repeated.

## Three times capacity, in turns

Six shards of three and two gateways had eight quiet cores, with 2,500 sessions and runs of 4 s. Goodput is a share of what 400 sessions made on the same cluster. No primary changed.

| Load | 961b8715 | This gate |
| --- | --- | --- |
| Over three times, from a cold start; neither refuses | 82; 95; 98% | 104; 85; 103% |
| From half to three times | 80; 88; 68% | 61; 93; 99% |
| Its admitted p99, ms | 227; 242; 295 | 680; 279; 328 |
| Closed loop, refused | 17,947; 18,180; 17,836 | none |

So 90% held in four runs of six. In the run at 61% the gateways took 274 µs a statement against 160, which suggests the [spiral](#refusals-that-feed-themselves) again.

# What does a statement cost between machines?

## The questions

One machine cannot answer these. A packet there costs a few microseconds, a round trip takes no time, and the hottest rows get an eighth of their load.

1. [Where does the time go](where-the-time-goes.md) with the gate that refuses any crowd, beside 4b03981b on the same machines?
2. Which packets make 5.4 for each statement, and which of them can go?
3. Why does a fifth of the members' time idle while 16 threads are ready?
4. What do smaller pools, seats, thrift, nests and convoys gain there, each by itself?
5. What do the hottest sellers cost the others, with and without additive balances?
6. Does the result serve 150,000 statements a second for ten minutes, through both kills?

The first and the last have their tables in [time-at-full-size](time-at-full-size.md).

## Method

The machines and settings are [as before](where-the-time-goes.md#method), and all runs had one set. The hosts stole from 2 to 8% of the members' time, which decides more than most changes do. So [switches](variants/far-machines-turns.patch) took turns of 3 s, and **each switch drew its value independently for each turn**. Least squares then gives each its own effect, with a level for every 30 s. That prices fifteen changes in four minutes. It assumes that their effects add up.

There were four such series, of 47 to 80 turns, at 165,000 or 175,000 statements a second offered. Each began with what had won in the last.

## Each lever by itself

Figures are changes of goodput, in thousands of statements a second. **Under twice the error is noise.** Bold rows are in the product.

| Series | 1 | 2 | 3 | 4 | Packets a statement |
| --- | --- | --- | --- | --- | --- |
| With none of its switches; standard error | 119; 1.6 | 124; 2.3 | 129; 1.3 | 152; 1.5 | 5.1 at first |
| **Each node in a session of its own** | | +6.3 | | | −0.1 |
| Beyond that, primaries at nice −6 or −8 | | +9.3 | +8.0 | | |
| **… at −10** | | | +10.9 | | −0.1 |
| **Gateways at about −10** | | | +2.1 | | |
| **Meta nodes at −10**; standbys | | | −0.4; −0.4 | | |
| Primaries preempt; get more threads | | ; −3.0 | −1.8; | | |
| **Admission's floors half as high again** | | | +7.5 | | −0.2 |
| … twice as high; four times | +5.0 | +8.6; −0.4 | +6.8 | | −0.3 |
| A target of 50 ms for trips | +0.2 | | | +1.8 | |
| **Gateways' links write every 4 ms**; every 8 | +1.6 | | +3.2 | +2.7; +2.9 | −0.5; −0.7 |
| … and only patient requests wait | | −1.8 | | +1.6 | |
| Primaries' links write every 4 ms | −0.7 | | −0.7 | | −0.1 to −0.2 |
| **Acknowledgements wait for the answer** | +2.4 | | | +1.5 | −0.4 |
| **The second standby is fed after 40 ms,** not 10; after 100 | +3.0 | ; +0.1 | | | −0.1 |
| … and otherwise once a second | | 0.0 | | | |
| Epochs of 20 ms; of 8 when hurried | +0.3; +0.8 | | −1.7; +0.2 | | |
| Lanes wait 4 ms, or 2, for company | −1.5 | | | −1.3 | |
| Beats 4 ms apart; more patience with a late one | +0.5; +0.9 | | | +0.3; −1.9 | |
| Reno in place of BBR | | +2.5 | −1.8 | | |
| **Fewer probes from a row's queue** | | −1.9 | | +1.9 | −0.1 at best |
| Only 4, or 16, wait for a row with backends | | −1.5 | | +0.7 | |
| 512 backends in place of 256 | −0.3 | | | +0.1 | |
| A quarter of the collections in shard nodes | +0.5 | | | | |
| No nests; smaller ones | −5.0 | ; 0.0 | −1.2 | | |
| No seats; no thrift | −0.5; −2.1 | | −1.0 | ; −1.0 | |
| Always three threads in a gateway | | −1.0 | | | |
| No convoys | +2.3 | | −0.4 | +0.6 | |

Seats, thrift and convoys gain nothing here that the turns can tell. They stay, since they [pay on one machine](fixed-costs.md#nests-seats-thrift-and-lanes), [as do convoys](patience.md). On far links the links' spacing replaces the convoy, but only while some machine's window is congested. Otherwise it would add 2 ms to each trip of a checkout that is still on time. **That condition came after the last run.** Those runs were overloaded throughout, so it should change little in them, and at most the 2% that spacing gains. The second standby's wait is [measured by its trips](crowded-machines.md).

TLS and PostgreSQL's settings were priced only by profile. TLS is 3.6% of the shard nodes and 2.6% of the gateways, or about 1% of all. No setting of PostgreSQL has a share of 1%: compressing the WAL and restoring it take about 0.3%.

## Nodes were lighter than their backends

Linux schedules each session as one group, and [PostgreSQL makes each backend a session](seats.md#how-we-knew). `test/fullsize/machine` started a machine's 14 nodes from one shell. **So in all earlier runs at full size they had the weight of one backend between them.** `sluice up` and systemd never did that. The second series imitates it by nice 8.

A primary with a session of its own still waited for a processor longer than it ran, and every statement passes it twice. At nice −10 it waits half as long, and the machine switches a tenth less often. Nearly all of the processor time that this saves is in the machines' tunnels. They run at −10, and my reading is that they no longer preempt the node at each write. So **expect less on a real network.**

It applies only where nodes listen beyond the loopback. It was not timed on one machine, where it would take turns from gateways and standbys. It needs the right to raise priorities, which the packaged units give. Under a control group only the threads' own nice values count, and that was not timed either.

## Why processors idle while threads wait

**My wrong guess was bursts.** A real-time thread counted the ready ones 500 times a second. On five members' machines, fewer than 8 were ready for 0 to 9% of the time. That explains up to 3% of idle time, where they had 4 to 29%.

A trace of one second on one machine had the answer. A processor went idle 6,000 times, for 0.1 ms at the median. For nine tenths of that time a thread waited elsewhere that was allowed to run on it. Of the wake-ups of nodes and backends that went to a busy processor, over a quarter had an idle one to go to. **So this kernel runs eight queues, and not one.** It neither looks for an idle processor on a busy machine, nor fetches work for so short a pause. It has settings that pack work on purpose, which were left alone, so I cannot say whether others do the same. Nests are not the cause: without them there was more idle time.

Eight queues need more in them to stay busy. Hence the higher floors, which take 2 points off the idle time and add 11 ms to the mean transaction. They apply where Linux has timed no round trip under 0.5 ms to most primaries. On one machine such floors [collapse](machine-windows.md).

## Pools

**Smaller pools lose.** With `--max-backends 64` the cluster served 92,200 against 111,200, and a checkout waited 330 ms for backends against 10. A backend's time for a statement stayed the same, at 271 µs against 280.

The pools are already near the work in flight. A primary had 172 backends for clients on average, and 105 in use. Nearly all of those are idle in a transaction, between two round trips. So the pool's rules are unchanged, but for one thing: each loan walked all idle backends, which was 2.8% of a primary's node. They are now kept in order.

## The hottest sellers

At 14 trips a hold lasts about 200 ms here, so by arithmetic about a dozen sellers get more than their rows can take.

| 284485f5, one run each | As it is | Additive |
| --- | --- | --- |
| Goodput; the members' stolen time | 111,200; 7.7% | 121,000; 4.4% |
| Transactions that queue for a row | 2,100 | under 30 |
| Backends in use on a primary | 105 | 54 |
| Abandoned a second; 40001 sent | 57; 117 | 0; 3 |
| Probes a second | 8,800 | 320 |
| Mean wait of a checkout for rows, ms | 119 | 0.8 |
| Mean wait of a single-shard transaction for other commits, ms | 4 | 22 |

So **their queues do hold half of the backends in use**, but only while fewer than half of a pool's are taken. Sending more of them back gained nothing, and caused 70 to 200 more 40001s a second. What they cost others is messages. Each waiter searched for a deadlock twice a second. Those behind the first now do so a quarter as often, since the wait that closes a cycle starts a search of its own. In ten minutes that made 7,100 probes a second in place of 10,900. The turns, which spaced all searches, show no gain in goodput. And each client that gives up asks all 64 shards for its outcome.

The two trips of a hold's 14 that [could go](hot-rows.md#how-long-a-checkout-holds-the-hottest-seller) are still there. They would let the hottest row take 6 of its 27 credits a second, in place of 5, and each needs a new argument about what an answer may reveal.

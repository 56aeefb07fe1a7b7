# Where does the time go at full size?

**The main job served 58,400 of its 150,000 statements a second, a fifth of what this hardware could carry.** The machines mostly waited: admission let a few shards on slow machines hold three quarters of all sessions. With that switched off, they served 103,000 and were busy. No rate held 50 ms, and on this network no system's could. [A later build](#after-admission-changed) served 109,900 on calmer machines, and its gates still held most sessions. [Later ones](#once-the-gates-refuse) served 125,800 and [123,200](#with-a-window-for-each-machine). [The newest table](time-at-full-size.md) has 136,000.

## The questions

One machine cannot answer these. There a round trip takes microseconds, links need no TLS, and the hottest rows get an eighth of their load.

1. At 150,000 statements/s on 160 cores, how do the machines divide their time, and how far is that from the hardware's limit?
2. What is the highest rate that holds, and at what rate does the cluster saturate?
3. What do the two kills cost, and why?
4. Which transactions and machines are last, and why?
5. Admission was changed while these were measured. Does it still collapse?
6. Only a model has shown that the gates now notice an open loop on many cold shards, and primaries have left weak machines only on one machine. Do both hold for ten minutes?
7. Epochs now grow with the round trip, hot rows cut all their shards' epochs short, and a gate has a window for each machine. None of these shows on one machine. What do they change?

## The table

64 shards of 3, 12 gateways, 20,000 sessions, 200 million rows, four exports and 160 server cores, on 961b8715. Each column is one run. Every answer and invariant checked out in all. A refused or abandoned transaction is infinitely late: "never". Pairs are the members' machines and the gateways'.

| | **The main job** | Below the collapse | [The loop taken as open](variants/open-loop-or-no-nests.patch) |
| --- | --- | --- | --- |
| Offered, and for how long | 150,000/s, 10 min, two kills | 100,000/s, 45 s | 150,000/s, 50 s |
| Goodput | **58,400** | 86,100 | 103,300 |
| Time for the job's 90 million statements at that rate; [the limit](#the-limit) is 300 s | **1,540 s, 5.1 times the limit** | 1,050 s, 3.5 | 870 s, 2.9 |
| Refused, abandoned | 2.6%, 59% | 12%, 0.04% | 28%, 0.04% |
| Exports that kept their pace | 3 of 4 | 3 | 2 |
| **Requests**, ms | | | |
| Single-shard: typical, slowest 1% | never, never | 70, never | 141, never |
| Multi-shard | never, never | 274, never | 623, never |
| All that were admitted, at the worst client | 39, 6,400 | 72, 870 | 114, 1,560 |
| A bare round trip | 5.6, 55 | 5.8, 47 | about 7, 45 |
| **The machines' time**, % | | | |
| Busy | 57, 49 | 67, 55 | 73, 63 |
| … computing | 26, 18 | 30, 19 | 37, 26 |
| … sending and receiving | 31, 31 with the next two rows | 13, 28 | 36, 36 with the next two rows |
| … driving the disk | | 5, 0 | |
| … local sockets, switching, memory and the kernel's rest | | 19, 8 | |
| Waiting for the host, which stole the time | 17, 17 | 13, 16 | 11, 13 |
| Waiting for the disk | 3, 0 | 3, 0 | 2, 0 |
| Idle, waiting for work | 23, 33 | 17, 29 | 14, 24 |
| **What transactions waited for**: mean ms, single-shard and multi-shard | | | |
| Admission | **273, 559** | 8, 20 | 13, 29 |
| Links, and their client | 48, 213 | 38, 157 | 43, 213 |
| Backends, and the queue for them | 48, 105 | 24, 45 | 34, 75 |
| Rows, and other commits | 7, 115 | 3, 97 | 5, 123 |
| Ticks and confirmations | 13, 21 | 15, 26 | 14, 23 |
| Epochs, prepares, commits and durability | 5, 74 | 5, 53 | 5, 66 |
| Failovers, and the gateway | 8, 26 | 6, 14 | 7, 18 |
| **The last machines**: the median member's, the 90th percentile, the last | | | |
| Time stolen, % | 14, 30, 43 | 6, 34, 36 | 6, 24, 31 |
| Threads ready with no processor, on 8 cores | 11, 21, 25 | 16, 24, 28 | 20, 31, 32 |
| Share of all waits for shards, %; even is 7 | 6, 14, 21 | 6, 10, 24 | 6, 14, 14 |
| Why the last was last | A slower machine | More work: it took over a shard, with too few backends | Slower machines |

The load is an open loop, so all machines end it together, and the division covers the whole run. In the first and last column "computing" is user time. The middle one is divided by a profile. The other phases:

| Phase, s | Half | 90% | Last | Why |
| --- | --- | --- | --- | --- |
| Members' machines ready, from the first start | 37 | 57 | 57 | Waiting for others: half got the command 23 to 39 s late. The first three took 7 s. |
| Loading and indexing | 205 | 205 | 205 | Each `COPY` commits on all shards. Members were 55% idle, so their processors would allow about a third of the time. |
| The clients' closing checks, after the ten minutes | 21 | 41 | 41 | More work: one client checks the whole database. |

## The limit

**About 300,000 statements/s**, bound by processors. The hosts left 138 of the 160 cores. A statement needs 218 µs in the [skeleton](roofline.md), which was timed on another machine. The servers must send 3.1 packets for it unless they share them: 1.1 to its client, and a request and an answer between gateway and shard. A packet cost 77 µs here outside Sluice and PostgreSQL, which is 36 cores for 464,000 a second. That makes 457 µs. The disks wrote 40 MB/s each, and 97 during the load, so they do not bind.

**The limit of the multi-shard p99 is over 50 ms.** One checkout in forty makes 40 round trips in a row before its commit. At 20,000/s nine bare round trips in ten took over 1.2 ms, and the mean was 5.3. So judge the 50 ms on one machine, and the goodput here.

## From idle to saturation

| Offered | Goodput | Single-shard p50, p99, ms | Multi-shard | Cores of Sluice and PostgreSQL |
| --- | --- | --- | --- | --- |
| 2,000, with no exports | 2,010 | 11, 133 | 51, 479 | 11 |
| 20,000 | 20,020 | 20, 291 | 68, 705 | 32 |
| 50,000, with two kills | 48,100 | 40, never | 158, never | |
| 100,000 | 86,100 | 70, never | 274, never | 73 |
| 150,000, for 50 s | 61,900 | never | never | 64 |
| 150,000, with the loop taken as open | 103,300 | 141, never | 623, never | 80 |
| The same, with additive balances | 102,400 | 154, never | 565, never | 80 |

The highest rate with nothing refused was 20,000. The first row had the patched gateways and half of the machines without nests.

| At 86,100/s | Cores | µs a statement | Wake-ups | In its profile |
| --- | --- | --- | --- | --- |
| Primaries' backends, 185 for each | 26.3 | 305 | 2.4 | Running plans 23%, starting them 12%, commits 11%, their sockets 11%, planning 8% |
| Primaries' nodes | 20.8 | 242 | 1.7 | System calls 35%, the core 17%, the page guard 7%, sending WAL 6% |
| Gateways | 12.7 | 148 | 0.5 | System calls 24%; the rest is spread thinly |
| Standbys' nodes | 5.7 | 66 | 1.1 | Relaying WAL 26%, Go's scheduler 21%, the page guard 15% |
| Receivers and replay | 4.5 | 53 | 0.7 | `fdatasync` is 41% of the receivers |
| Standbys' spare backends, 4,450 in all | 1.6 | 19 | 0.3 | Planning 39%. They cost as much at 20,000/s. |
| Meta nodes | 0.4 | 5 | 0.1 | Too little to matter |
| The machines' tunnels, agents and kernel threads | 35.9 | 418 | 8.4 | |

## The two kills

| | In the main job | At 50,000/s |
| --- | --- | --- |
| A gateway: goodput in thousands, from the second before | 55, 30, 40, 48, 61 | 49, 43, 53 |
| A primary: until the next one served | 1.46 s | 1.14 s |
| … noticing and electing, promotion, barrier, start | 0.38, 0.39, 0.19, 0.38 | 0.49, 0.29, 0.26, 0.06 |
| … goodput | No dip shows | 52, 45, 43, 48 |

The gateway's 1,667 sessions log in again and look up their outcomes. At 50,000/s that took the clients two seconds of processor time, and doubled the median for one second. I did not find why the dip is deeper under overload.

**Sluice's own moves cost more than the kills.** 61 other primaries changed during the ten minutes and their warm-up, and exports restarted 48 times. Members decided 29 times to leave for a quicker one, and 34 times to even the spread, which can undo the former. In the middle column one such move took 5.5 s. The new primary's machine was full, so its pool grew by seven backends a second, from 21 processes where the old one had 239. That shard alone had a seventh of all waits for shards.

## The three changes that would gain most

1. **Keep a few congested shards from holding all sessions: +67 to 77%, measured.** In the main job 15,500 of the 20,000 sessions were inside the gateways, two thirds of that time at a gate. Clients that are in arrears come straight back, so the gate takes them for a closed loop, and lets them wait for seconds. With the patch, the wait for admission fell from 273 to 13 ms. The patch is no fix, since it would refuse real closed loops.
2. **Send and wake less for each statement: up to about a third, estimated.** Hardly anything is shared at this shape. The servers send 5.4 packets a statement against 3.1, which is worth 177 of its 1,263 µs. An epoch carries 1.8 records, the disks flush 27,000 times a second, and a lane's batch has 2.3 reads. The durable path takes about 140 µs, and half of that may go. The line through 20,000 and 86,100 meets zero load at 19 cores, which is 220 µs.
3. **Take load off slow machines, and keep it off: up to a fifth, estimated.** At saturation the best members' machines idled 20 to 24%, and the three that lost most time had 41% of the waits. In the ten minutes, the one that lost 43% of its time still led 3.9 shards against a mean of 4.6. A move must first become cheap. The oracle should move too: on a machine that lost 43%, ticks and confirmations were 32 of a single-shard transaction's 62 ms, against 8 of 30.

The hottest sellers come next. They are a quarter of the multi-shard mean, and about 20 checkouts a second wait until their clients give up. Additive balances cut the wait for rows from 122 to 23 ms, but raised the single-shard wait for other commits from 4 to 22.

## After admission changed

fc083186 has a new gate, and spares some answers their confirmation. It ran at 150,000/s for three minutes with both kills, on a new set of machines. Those lost 9% of their time and not 17, and a bare round trip took 4 ms. **So the gain is not the code's alone.**

| | 961b8715, the main job | fc083186 |
| --- | --- | --- |
| Goodput | 58,400 | 109,900, which is 2.7 times the limit's time |
| Refused, abandoned | 2.6%, 59% | 0.8%, 29% |
| Sessions inside the gateways | 15,500 | 17,700 |
| Wait for admission, single-shard and multi-shard, ms | 273, 559 | 170, 316 |
| Wait for confirmations | 5.9, 16.4 | 2.4, 4.1 |
| Idle: members' machines, gateways' | 23%, 33% | 19%, 37% |
| The killed primary's successor served after | 1.46 s | 0.90 s |

Every check passed, and no outcome stayed unknown. A statement cost 654 µs. **The first of the three changes is still open:** the gates refuse almost nothing, so the clients fall 15 s behind and the typical transaction takes that long. Five machines had 71% of the waits for shards. The first minute served about 90,000/s on cold backends, and the best seconds 144,000.

## Wrong guesses

- **That nests cause the idle time.** Machines idled 17% while 16 threads were ready. So half of them ran [without nests](variants/open-loop-or-no-nests.patch) at 80,000/s, and then the other half. The medians with and without were 20.4 and 20.0% idle, and 12.9 and 12.5 threads ready. The stolen time decides both.
- **That better machines could be picked.** The first set lost 19% of its members' time, and served 78,400 of 100,000. I tested 50 machines and kept 34. Minutes later those lost as much, since the hosts' other work moves.

## Once the gates refuse

124336d6 notices an open loop on many cold shards, keeps a weak machine spared, prepares fewer spares and has the quicker page guard. It ran the whole main job once, on a fourth set of machines, two minutes after a run at 100,000/s. **Its hosts stole 6% and not 17, and its backends were warm, so again the gain is not the code's alone.** Every answer and invariant checked out, and no outcome stayed unknown.

| | 961b8715 | 124336d6 |
| --- | --- | --- |
| Goodput; its slowest, median and 95th-percentile second | 58,400 | **125,800**; 88,000, 126,000, 142,000 |
| Time for 90 million statements, and the limit for the cores that the hosts left | 1,540 s and 300 s | **716 s and 276 s: 2.6 times** |
| Refused, abandoned | 2.6%, 59% | 13%, 0.07% |
| Single-shard: typical, slowest 1%, ms | never, never | 75, never |
| Multi-shard | never, never | 252, never |
| All that were admitted, at the worst client | 39, 6,400 | 82, 960 |
| Members' and gateways' machines, %: user time | 26, 18 | 36, 24 |
| … the kernel's, for sending, the disk and switching | 31, 31 | 37, 34 |
| … stolen; waiting for the disk; idle | 17, 17; 3, 0; 23, 33 | 6, 9; 2, 0; 19, 32 |
| Mean waits, single-shard and multi-shard, ms: admission | 273, 559 | 14, 21 |
| … links, and their client | 48, 213 | 34, 141 |
| … backends, and the queue for them | 48, 105 | 8, 24 |
| … rows, and other commits | 7, 115 | 4, **159** |
| … ticks and confirmations | 13, 21 | 15, 19 |
| … epochs, prepares, commits and durability | 5, 74 | 4, 38 |
| Members' machines, median, 90th percentile and last: time stolen, % | 14, 30, 43 | 4, 12, 14 |
| … share of all waits for shards, %; even is 7 | 6, 14, 21 | 7, 9, 10 |
| Primaries that changed, besides the killed one | 61 | 13 |
| The killed primary's successor served after | 1.46 s | 0.83 s |

The first of the three changes is done, and the third nearly so: the two machines that lost most time led 2.7 and 2.9 shards on average, and no machine stood out. Six primaries left for a quicker member. Six were moved by the planner, which had decided three times to relieve a full machine. The last one was last for more work, since it had the longest queues for rows. The 45 s at 100,000/s, from cold, served 98,900.

**What stands in the way now** is the second change, and the hottest sellers.

- The machines are busy. A statement costs 601 µs in Sluice and PostgreSQL, of which primaries' backends have 251 and their nodes 161. The machines' own network path adds 304. The limit allows 457 for both.
- Each members' machine has 16 threads ready on 8 cores, and still idles 19%. Perhaps work comes in bursts; we did not look.
- The pools filled: 16,000 processes on 64 primaries. Whether fewer would do better was not tried.
- About 59 transactions a second wait until their clients give up, by the waits those for the hottest sellers' rows.

## With a window for each machine

A fifth set of machines ran 9f3c9bc0, and then that with the gate's windows for machines, each at 150,000/s on backends that had just been started. The second then ran the whole main job. Each is one run, and every answer and invariant checked out. The first came straight after the load, which may have cost it something.

| | 9f3c9bc0, 90 s | With the windows, 90 s | The same, ten minutes with two kills | 124336d6, above |
| --- | --- | --- | --- | --- |
| Goodput | 103,900 | 123,900 | **123,200** | 125,800 |
| Refused, abandoned | 1.1%, 39% | 14%, 0.06% | 16%, 0.07% | 13%, 0.07% |
| Members' time that was stolen, and idle, % | 13, 21 | 13, 18 | 11, 19 | 6, 19 |
| Wait for admission, single-shard and multi-shard, ms | 179, 354 | 18, 26 | 29, 41 | 14, 21 |
| Multi-shard wait for rows; for epochs, prepares, commits and durability | 124; 57 | 125; 61 | 158; 52 | 159; 38 |
| µs a statement: all, primaries' backends, their nodes | | | 593, 246, 159 | 601, 251, 161 |

- **From cold, the older gate still took this open loop for a closed one.** The newer one refuses at once.
- **The longer epochs and the hurried hot rows show no gain here.** The cost of a statement and the wait for rows are what they were, and commits take a third longer. The hosts differ, so neither is a loss shown. A run with and without them on one set of machines would decide it.
- What stands in the way is as before: busy machines with 16,000 backends, and the hottest sellers. Exports restarted 41 times, and the changes of primary were not counted.

## Epochs, backends and additive balances on one set of machines

Three questions are left that one machine cannot answer, since it has neither such round trips nor 16,000 backends. Do the longer epochs on a slow network pay? Would fewer backends do better? What do additive balances gain today? Hosts differ too much between sets, so all are asked of one set, in turn.

A sixth set ran 6ed58a5c at 150,000/s for 50 s each, in this order. The last three runs began on new backends. Every answer and invariant checked out.

| | As it is | Additive | Additive, 96 backends | Additive, epochs as on a quick network | Additive again |
| --- | --- | --- | --- | --- | --- |
| Goodput | 113,400 | 123,400 | 106,100 | 119,400 | 111,400 |
| Transactions refused, abandoned | 22%, 0.05% | 16%, none | 27%, 0.7% | 19%, 0.02% | 23%, 0.02% |
| Time stolen from members, and from gateways, % | 16, 12 | 10, 11 | 11, 18 | 11, 10 | 15, 9 |
| Members' time idle, % | 16 | 20 | 24 | 17 | 17 |
| µs a statement | 668 | 606 | 678 | 648 | 686 |
| Multi-shard wait for rows, ms | 124 | 1 | 35 | 30 | 24 |

**The same settings gave 123,400 and 111,400, so the set decides nothing about goodput.** Goodput follows stolen time more closely than any setting. One or two members' machines lost about 60% in every run.

- Additive balances take away most of the wait for rows. Single-shard transactions then wait 15 to 29 ms for other commits, in place of 5.
- 96 backends did not help. That run had the most idle time, and the only large share of abandoned transactions, but also the worst gateways.
- The longer epochs show no gain for the second time: the run without them lies between the two with them.
- In the second run the quickest machine led 8 shards, idled least, and had a fifth of all waits. Machines with 3 had 3%. So relief from a slow machine can overfill a quick one.

## With a round trip of 25 ms

The machines' windows now narrow only beyond a round trip of 25 ms, and the longer epochs are gone. What does the whole main job serve with that? And would wider windows serve more? Variants that take turns every ten seconds can tell that through stolen time.

A seventh set ran c95abcc1. Every answer and invariant checked out in both runs.

| Ten minutes at 150,000/s, with two kills | c95abcc1 | The fifth set, above |
| --- | --- | --- |
| Goodput | **99,200** | 123,200 |
| Refused, abandoned | 24%, 10% | 16%, 0.07% |
| Median from the intended start, single-shard | 15 s | 89 ms |
| Median of those admitted, at the worst client | 99 ms | |
| Time stolen from members, gateways and clients, % | 13, 14, 17 | 11 from members |
| Members' machines that lost over a fifth | 4 | |
| µs a statement | 761 | 593 |
| Wait for admission, single-shard and multi-shard, ms | 145, 263 | 29, 41 |

**That is the worst ten minutes of this design, and how much of it is the machines' is not known.** A statement cost 28% more, as in the sixth set's worse runs of the older code. What differs in kind is the backlog. Waits for admission kept the sessions busy, so the clients fell 15 s behind and gave transactions up. A gate that is offered half as much again as it serves should refuse sooner.

The same machines then ran 240 s of `variants/trip-target-turns.patch`, without each turn's first three seconds.

| Variant | Mean goodput | Range of its 8 or 9 turns | Abandoned a second |
| --- | --- | --- | --- |
| As built, 25 ms | 112,900 | 92,600 to 123,200 | 71 |
| The former 10 ms | 101,400 | 82,600 to 110,900 | 4,800 |
| Windows with twice the floor | 114,800 | 99,200 to 131,100 | 9,300 |

So 25 ms gains about 11% by itself, and is not what lost the ten minutes. Wider windows gain nothing that these turns can tell. They always followed the 10 ms and inherited its backlog, so their abandoned transactions say little.

## Not explained, and not measured

- In the ten minutes, 996 outcomes stayed unknown to their clients, beside 14,178 lookups. A client waits a minute for an answer, and the slowest transaction took 100 s. So lookups may starve at a congested shard.
- Gateways' memory was not recorded, and 80 cores were not tried: Sluice and PostgreSQL alone fill them at 103,000/s.
- [Earlier machines](full-size.md#the-second-series) served 141,600 for ten minutes. The old build did not run on these, so a regression is not ruled out.

## Method

Virtual machines with AMD EPYC cores, which talk through tunnels in user space: 14 of 8 cores for the members, and 12 of 4 for the gateways, three of them with a meta node. The clients had eight more of 4. PostgreSQL 15.18 with huge pages, TLS between nodes and none to clients, and `--max-backends 256 --shared-buffers 768MB --max-wal-mb 768 --pg-setting wal_compression=lz4`. Each members' machine needs 20 GB of disk.

`test/fullsize/machine` says which variables describe the cluster. On every machine:

```sh
machine start
PROFILE=20 WARMUP=20 machine run below 100000 45
KILL_GATEWAY=200 KILL_PRIMARY=400 machine run main 150000 600
```

Then gather each run's directories into one, and there:

```sh
gunzip *.json.gz && sluice bench merge *.json --json run
sluice bench machines run *.jsonl.gz
zcat MEMBERS_HOSTS.stacks.gz | test/fullsize/divide
go tool pprof -top gateway-*.pprof
```

That takes about 20 minutes. `machine start` brings killed nodes back.

A process's time includes what the host stole while it ran, so the cores by role add up to more than the machines' busy time. The profile's shares are scaled to the latter. It does not show the machines' agent, whose time I count as sending because it follows the traffic. The recorder takes one core in all. In the runs with kills it charged a stopped PostgreSQL's time twice, which is mended, so they have no figures by role.

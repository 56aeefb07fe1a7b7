# What does a shard cost apart from its load?

## The problem

With 64 shards of 3 on 26 cores, 90aa9339 did 13,000 to 23,000 statements a second in a closed loop, where our first version did 28,000 to 31,000. On 20 shards it was 1.4 times as fast as that version.

Three causes were found and removed. **The gap is not closed.** Afterwards the closed loop did about 20,000 a second, and an open loop at that rate collapsed. The first version was not run on that machine, so the rest of its lead is not explained. The aim was 28,000 within the p99.

## Method

Variants of one build took turns of 3 or 4 s in one run, on a quiet machine of 32 AMD EPYC cores. A script summed the processes' times by kind. Each figure has 4 to 9 s behind it, so **differences of under a tenth are noise.** The shapes are 8 shards on 10 cores, 20 on 26 and 64 on 26, with 2, 4 and 12 gateways.

| Cores in a closed loop, with no spares | Statements a second | Gateways | Primaries' nodes | Their backends | Standbys' nodes | Receivers and replay | Switches a statement |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 shards | 41,600 | 3.8 | 5.5 | 8.9 | 1.1 | 1.4 | 6.5 |
| 64 shards, with no nests or seats | 21,100 | 3.1 | 6.9 | 7.2 | 1.9 | 3.2 | 13.7 |
| 64 shards, idle | 0 | 0.1 | 0.8 | 0.04 | 1.2 | 0.1 | |

A line through the first two rows gives a shard under load about a fifth of a core that does not depend on its rate, or 12 cores for 64. An idle one takes a thirtieth. So **most of the fixed cost is not timers.** My reading is that it is what a busy shard shares among its statements: about 100 flushes a second, each with its trip to a standby, and wake-ups that find one request and cold caches.

On 16 shards and 7 cores of a slower machine, these were the 62,000 switches a second:

| Primaries' backends | Their nodes | Standbys' nodes | Receivers | Meta nodes | Kernel workers |
| --- | --- | --- | --- | --- | --- |
| 30%, over a quarter of them in `fdatasync` | 26% | 17% | 11%, most in `fdatasync` | 4% | 4% |

Go's monitor thread made a sixth of them all. On that shape the first version did 8,000 a second and this one 7,600, in one run each, so the gap needs the full size to show.

## Spare backends

At 64 shards, 128 standbys each started up to 36 spares and planned a statement every 100 ms. That took 0.9 to 2.2 cores, for as long as any run lasted, and made 3,200 to 4,700 processes.

- **Their number follows the backends in use,** and not those that are open. One stall leaves a primary with all 128.
- **Their pace is a share of the machine.** A standby rests for its last step's time, times the members for each processor, times 25. That time is by the clock, so they slow down on a full machine.

They now take 0.1 to 0.2 cores there, with their connections, and a run ended with 1,000 of them.

## The pool

Every pool reached its limit: 8,200 backends for 1,500 sessions. A log of each start showed two rules that lifted the pool's rest. One was an idle backend that did not suit, which any migration leaves. The other was 30 ms without one coming free, which a full machine does all the time. Yet after a handover on separate machines, a new primary's pool grew by only 7 a second under a long queue.

My first rule only made demands wait for as long as the last start took. A cold cluster's checkouts then waited 116 ms for backends. Most backends in use are idle in a transaction, so a shard needs them however busy its processors are. Now that wait only filters bursts, and the rest between starts is divided by the length of the queue.

This has no timing of its own. After a primary's kill in a closed loop on four cores, the new pool had 32 backends at the second look, a second later, against 27 before. An open loop at the machine's capacity still fills every pool from cold, and collapses.

## Nests, seats, thrift and lanes

| Closed loop, thousands a second, in two runs | 8 shards | 20 | 64 |
| --- | --- | --- | --- |
| All of them | 23.6; 24.2 | 41.6; 41.3 | 18.4 |
| No nests | 21.0; 21.3 | 36.6; 40.7 | 23.1 |
| No seats, and so no thrift | 19.4; 20.5 | 40.6; 42.0 | |
| No thrift | 19.8; 23.2 | 33.8 | |
| No lanes | 17.6 | 38.6 | 19.2 |
| Neither nests nor seats | 19.1 | 36.2 | 20.2 |

Only nests lose anywhere. With more primaries than processors, two or three share a home. None of them ever fills four fifths of it, so none may borrow, while up to 3.7 cores idle. **A nest that shares its home now runs anywhere** but on the seats.

## The hot shard was a wrong guess

At 20 shards a closed loop has a single-shard p99 of 300 ms, with four cores idle. That looked like one shard held to too few. But the busiest shard used 1.07 cores in its nest and 1.02 without, and 3.4 cores still idled. Borrowing sooner changed nothing, and nor did more threads for the node. The late transactions had waited longest for **admission**: 44 ms on average, against 19 for links and 14 for backends.

## What gained nothing

| Idea | Finding |
| --- | --- |
| No page guard, at 64 shards | 20,000 a second against 19,600. |
| Epochs of up to 25 ms, and 10 when pressed | Receivers and replay took 2.2 cores against 2.8 in a like turn, for the same 19,900 a second. |
| Not listing an idle member's files while their change times stand | That listing was 38% of an idle standby in one profile. Side by side, 12 members took 2.9 s in 15 s with the change and 2.8 without. |
| Waking the monitor thread only once in 256 KiB of a standby's WAL | 371,000 switches against 368,000, side by side. |

The last two are [one patch](variants/quieter-members.patch), and the [switches](variants/scheduling-switches.patch) another.

## Beside the first version

[`run`](fixed-costs/run) prints each kind of process's time. These are closed loops of 1,500 sessions on 64 shards, one run each, with today's client. **They were not in turn.** In both attempts at that, the host stole 3 to 12 cores from one of the two. These lost under one.

| Cores, and thousands of switches a second | 5634f6e | 9cd6f660 |
| --- | --- | --- |
| Statements a second | 24,100 | 23,800 |
| Gateways | 2.7; 4 | 3.9; 26 |
| Primaries' nodes | 5.8; 77 | 6.3; 45 |
| Their backends | 9.9; 70 | 7.6; 69 |
| Standbys' nodes | 0.4; 11 | 2.1; 37 |
| Senders, receivers and replay | 4.0; 48 | 2.2; 32 |
| Spares | none | 0.5; 4 |
| Meta nodes | 0.2; 4 | 0.5; 6 |
| Idle | 1.3 | 1.8 |
| Backends; writes to the disk a second | 5,715; 22,700 | 5,031; 19,300 |

So the first version does not pay 1.2 cores in the gateways, and 1.7 in the standbys' nodes. Backends and replication give that back. A standby's node takes 2.0 to 2.8 cores at any rate from 5,000 to 24,000. In a profile of 12 shards, a fifth of it was the relay, a fifth checkups and the scrub, and three tenths Go's scheduler and monitor.

The first version refused part of 20,000 a second from cold, and served 17,100. Our collapse there was [admission's](machine-windows.md).

These took [turns](fixed-costs/turns.py) of 3 s, three or more each. None gained beyond the noise.

| Idea | Finding |
| --- | --- |
| No seats at 64 shards; nests that use the seats | 16,500 and 17,700 a second, against 18,100. |
| A timer slack of 10 ms for Go's monitor thread, which makes half of a node's switches | 6 to 10% fewer switches in all at 20 and 64 shards, and no more statements. |
| Epochs of 25 ms, and 10 when pressed, at 20 shards | 40% fewer writes, one more idle core, and 36,200 against 39,400. |
| Two threads for each gateway at 20 shards | 41,700 against 41,400. At 35,000 offered the p99 was 154 ms against 118. |
| A full nest takes a processor that is nobody's home, however busy | 42,100 against 41,400. |

## Admission was a wrong guess too

At 20 shards, 3.6 cores idle with admission switched off, just as with it. Without nests and seats 3.1 do, evenly over the processors. Yet 49 or more threads are ready for 95% of the time, on 32 cores with the client's. So the work is there, and does not reach the idle processors. The longest wait is now for links, with each gateway's one thread never asleep.

Two causes in Linux would fit, and neither was tested. It may stop looking for an idle processor once they are about 85% busy. And each backend has a scheduling group of its own, by `setsid`, which may make balancing too dear. A cluster started with `kernel.sched_autogroup_enabled=0` would show the second.

## A second look

These ran one after another on one quiet machine, with [switches](variants/wider-windows.patch) on 6a0b8132. **On 64 shards the closed loop is still behind the first version's, and the goal was 1.5 times.** That made 27,400 and 27,100 a second, with some refusals. This one made 21,400 from cold, and then 24,000. It spent 1.3 cores more in the gateways and 1.8 in the standbys' nodes, and idled 1.6.

A shard there gets 370 statements a second, so a convoy of 4 ms brings it one or two. I guessed that much longer ones would share its wake-ups, and cost a saturated closed loop nothing. In four or five turns each, which ranged from 20 to 28:

| Variant | Thousands a second | Thousands of switches |
| --- | --- | --- |
| As it is | 24.0 | 263 |
| Convoys of 16 ms for each transaction's first read, the shards in four groups | 22.5 | 264 |
| Convoys of 32 ms, for writes too | 23.5 | 271 |
| Epochs of 25 ms, and 6 when pressed | 22.7 | 272 |
| The last two together | 24.2 | 270 |

Not even the switches fell. So it is not the first requests that wake the processes. Of 1,500 sessions, 320 were waiting for durability and 190 for other commits, which points at the standbys' path.

With `kernel.sched_autogroup_enabled=0`, 20 shards idled 2.8 and 2.7 cores, and made 45,800 and 48,600 a second. With the groups they idled 3.5 twice, and made 37,500 and 43,000, while the host stole a little more. That is one cluster each, so the groups may explain a fifth of the idle time, and not the rest.

## What to do next

1. Find why processors idle while threads wait. That is 12 to 15% at 20 shards.
2. Share flushes among the shards of a machine. Nothing in a shard's own settings makes them fewer.
3. Keep pools near the work in flight. With 1,500 attempts admitted there are still 4,700 backends.
4. An idle primary switches 120 times a second, and a standby 60. The look for bulk writers every 50 ms is the primary's most frequent timer. After a load, the scrub was 40% of an idle primary.
5. A new shard of three runs `initdb` four times, since each member proves the same program's snapshots. By a profile, the three proofs are about 30% of a new cluster's start.

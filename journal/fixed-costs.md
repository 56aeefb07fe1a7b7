# What does a shard cost apart from its load?

## The problem

With 64 shards of 3 on 26 cores, 90aa9339 did 13,000 to 23,000 statements a second in a closed loop, where our first version did 28,000 to 31,000. On 20 shards it was 1.4 times as fast as that version.

## Method

Variants of one build took turns of 3 or 4 s in one run, on a quiet machine of 32 AMD EPYC cores. A script summed the processes' times by kind. Each figure has 4 to 9 s behind it, so **differences of under a tenth are noise.** The shapes are 8 shards on 10 cores, 20 on 26 and 64 on 26, with 2, 4 and 12 gateways.

## Spare backends

At 64 shards, 128 standbys each started up to 36 spares and planned a statement every 100 ms. That took 0.9 to 2.2 cores, for as long as any run lasted, and made 3,200 to 4,700 processes.

- **Their number follows the backends in use,** and not those that are open. One stall leaves a primary with all 128.
- **Their pace is a share of the machine.** A standby rests for its last step's time, times the members for each processor, times 25. That time is by the clock, so they slow down on a full machine.

They now take 0.1 to 0.2 cores there, with their connections, and a run ended with 1,000 of them.

## The pool

Every pool reached its limit: 8,200 backends for 1,500 sessions. A log of each start showed two rules that lifted the pool's rest. One was an idle backend that did not suit, which any migration leaves. The other was 30 ms without one coming free, which a full machine does all the time. Yet after a handover on separate machines, a new primary's pool grew by only 7 a second under a long queue.

My first rule only made demands wait for as long as the last start took. A cold cluster's checkouts then waited 116 ms for backends. Most backends in use are idle in a transaction, so a shard needs them however busy its processors are. Now that wait only filters bursts, and the rest between starts is divided by the length of the queue.

This has no timing of its own. An open loop at the machine's capacity still fills every pool from cold, and collapses.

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

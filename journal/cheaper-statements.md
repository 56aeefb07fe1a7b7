# Is there a sure gain left in any process?

*What this entry built is kept as [a patch](variants/faster-nodes.patch), and is not in the product.*

## The problem

[Nodes](node-cost.md) and [gateways](keyed-path.md) had each been profiled alone, and were flat. Together they took twice the aim of 110 µs a statement. And every small benchmark was slower than on caab299: point reads by 26%, writes by 16% and the helpdesk job by 12%, in two pairs of runs. So this time I counted every process.

## Where a statement's time goes

The main job at 14,000 statements a second, with 8 shards of 3 on ten cores, scale 0.03, 2,500 sessions and one export. The figures are means of two windows of 7 s within the first minute, from each thread's `schedstat`. A second cluster ran on other cores of the same machine and disk, which makes all of them higher than a lone cluster's.

| µs a statement | e56e4ca3 | That, without spare backends | Wake-ups, without them | The skeleton's closed loop |
| --- | --- | --- | --- | --- |
| Backends | 178 | 183 | 2.1 | 131 |
| Primaries' nodes | 135 | 140 | 1.8 | 25 |
| Gateways | 114 | 113 | 0.3 | 30 |
| Standbys' nodes | **45** | 31 | 0.6 | |
| Receivers; replay | 32; 11 | 34; 11 | 0.7 | 24 |
| Standbys' other processes | **25** | 2 | | |
| Meta nodes | 17 | 18 | 0.3 | 8 |
| All | 556 | 531 | 5.9 | 218 |

## What was kept

| Change | Its own gain |
| --- | --- |
| A busy shard's standbys prepare their [spare backends](warm-failover.md) at a quarter of the pace | Preparing them cost the standbys 37 µs a statement in the first minute, which is half a core. With none, the main job's closed loop ran 6% faster, in one pair. The new pace should save three quarters of that, by arithmetic. The work is the same, so spares are ready after 3 minutes in place of 45 s. |
| Meta nodes preempt | See the next table. In the open loop it costs 4 µs a statement, and the wait for a beat fell from 0.75 to 0.56 ms, in one pair that had the table's timer and count too. |
| The node's own flush has a backend like a client's: prepared statements, and no call that wakes Go's monitor | It was 3% of a node under single-shard writes and 1% in the main job, by profile. No timed run shows it. |
| Reads and local writes of over 16 KiB wake the monitor only once in 256 KiB | Most of the wake-ups that a profile caught in a standby's node were the relay's. Its cost did not move: 31 µs before, 32 after. It makes one rule of three. |

Spares are dear because each plans each statement six times, and each plan asks the [page guard](page-guard.md) for several files' lengths.

## The beat

[Switches](variants/beat-switches.patch) in one build, without spares. Each row is one fresh cluster with 128 sessions, for 3 or 4 s. Like rows differ by up to 15%, so only the waits are clear.

| Statements a second, and the mean wait for beats in ms | Point reads | Writes | Helpdesk |
| --- | --- | --- | --- |
| As it was | 53,800; 0.37 | 18,200; 1.25 | 17,200; 0.52 |
| Again | 54,500; 0.35 | 19,700; 1.14 | 20,000; 0.47 |
| A kernel timer for the gap, since Go's rounds up to 1 ms | 56,200; 0.39 | 18,700; 1.49 | 18,100; 0.60 |
| A beat leaves once 12 hurried requests wait | 58,700; 0.35 | 19,400; 1.19 | 17,900; 0.64 |
| Both | 48,600; 0.46 | 18,900; 1.47 | 18,700; 0.65 |
| No gap for hurried beats | 56,900; 0.37 | 20,300; 1.18 | 19,800; 0.42 |
| **Meta nodes preempt** | 64,800; 0.21 | 21,500; 0.52 | 19,200; 0.20 |
| That, the timer and the count | 59,200; 0.28 | 19,800; 0.82 | 18,900; 0.32 |
| Rounds in place of beats | 47,000 | 18,900 | 17,500 |
| caab299, which proves no term | 76,000 | 21,500 | 23,800 |

I had expected the gaps to be what holds a closed loop back. They are not: a beat waits for two meta nodes, and each waited behind whatever ran on its core. An [earlier trial](queues.md) had dropped preemption, since it gained nothing in the open loop.

## What was not kept

| Idea | Finding |
| --- | --- |
| A timer slack of 2 ms for Go's monitor thread | It saved standbys' and meta nodes about 2 µs each, and nothing that showed in the whole. Setting another thread's slack needs `CAP_SYS_NICE`. |
| Huge pages for shared buffers | Still the largest known gain, at [about 3%](node-cost.md). I found no way to align PostgreSQL's mapping without loading code into it, tracing it, or weakening its randomization. |
| Fewer plans in the steady state | Planning is 2.6% of the backends, and the guard 4% of a node. But it is spread over all backends, and I found no statement that is planned every time. |

## The distance left

Gateways and nodes take about 250 µs at this rate, and 220 at 16,500. **The aim of 110 is missed**, and the whole is 2.4 times the skeleton's closed loop, or 1.9 times when Sluice runs one too. No function of ours has over 1% of either process to itself. System calls take 36 to 42% of each, much of it to wake another processor.

The largest block that one design could shrink is the flush. Receivers take 33 µs on a disk and 10 in memory, and backends wake twice as often. Longer epochs buy that back only with latency.

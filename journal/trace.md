# The trace: where a late transaction's time went

## The problem

The main job is judged by its p99, and neither a profile nor a histogram says why one transaction in a hundred was late. A first trace, in a patch, logged each wait of 0.7 ms or more in every node, and a tool matched the logs afterwards. It found that no one cause had over a third of the time. But it needed one machine's clock and its own build, so no later change could be judged by it.

## The design

- **The shard's answer says why it took so long.** The core already has every wait in one table. After each step it charges the time since the last to what the branch was waiting for. That reads no clock, since a step is told the time. Only durations cross the link, so no two clocks are compared.
- **The link is what is left** of a round trip. That includes the time until either node reads its socket, which neither can see.
- **The last to answer gets the time.** Summing the parts of a wave would count its time once for each shard, and blame those that kept nobody waiting. Where waits overlap only partly, the earlier keeps the rest, shared as its whole was.
- **Sums, not samples.** A gateway adds each transaction to a table by shard and wait, and again if it was late. So the cost does not rise when many are late.
- **Late transactions are also counted,** under their longest wait. One failover has more late milliseconds than ten minutes of ordinary stalls, and would hide them in any sum of time.
- **The benchmark reads the table each second.** That gives a time line, and keeps the figures of a gateway that it kills.

## What it cannot see

The time before a gateway reads a transaction's first message, and in the client. The benchmark's own latency has those, so a gap between the two counts of late transactions points there. A stall of a gateway shows as `link` and `client` on all shards at once.

## What it costs

About 1% of a gateway's time, by its profile, and 9 to 18 bytes in each answer.

## What it found

The main job at commit 487b6994: 8 shards of 3 on ten cores, scale 0.125, 2,500 sessions and one export, for 30 to 50 s. Two clusters ran side by side on an otherwise idle machine, and shared its disk. These are a multi-shard transaction's mean waits in ms, in the first cluster but for the last column.

| Statements a second | 7,000 | 10,000 | 13,000 |
| --- | --- | --- | --- |
| durability | 4.0 | 5.5 | 7.5 |
| epoch | 0.6 | 2.1 | 3.2 |
| prepare and commit | 2.2 | 2.2 | 2.5 |
| link | 2.4 | 2.6 | 3.5 |
| backend | 2.4 | 2.3 | 3.0 |
| confirmation and tick | 0.6 | 0.7 | 1.1 |
| client and gateway | 1.2 | 1.1 | 1.4 |
| Rows, other commits and backends' queues | 0.2 | 0.2 | 0.3 |
| The p99, in both clusters | 48, 46 | 53, 76 | 248, 69 |

- **The mean is mostly flushes, and the tail mostly links.** Leaving out the run at 248 ms, `link` was the longest wait of 46% of the late ones, and `durability` of 23%. By the kernel's counters, primaries' nodes waited longer for a processor than they ran, so that is most likely a node that is ready and not running.
- **That one run was admission.** It was the longest wait of half the late single-shard transactions, and nothing was refused.
- **The audit's second** was among the five worst in five runs of six.
- **Two stalls of the gateway** followed from it: see [that entry](gateway-stalls.md).

At e4b77ae3 and 13,000 statements a second, the multi-shard p99 was 82 ms in both clusters over 130 s, and then 55 and 59 over 45 s. `link` was still the longest wait of half the late ones in the long runs, and `durability` and `prepare` of a fifth each. Each gateway's one thread was then over 80% busy.

Its first figures were wrong in one way. Some 25 s of `backend` and `gateway` in each run put up to 200 ms into the mean of the late. That is the length of an export, which the planner had apparently not foreseen as large. A result over 1 MiB now leaves its transaction out too.

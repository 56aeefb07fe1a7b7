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

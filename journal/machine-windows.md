# A window for each machine

## The problem

With 64 shards and 12 gateways on 26 cores, an open loop at the machine's capacity collapsed from cold. Each gateway had one window for each shard, of 16 at rest and at least 8. That lets 12,288 attempts in, and no congestion could bring them under 6,144. Over 10,000 backends then started, and about 250 threads waited for a processor. Commits were hardly flushed any more: 1,500 writes to the disk a second, against 13,000 or more. So most transactions waited for durability, and for those that did.

The windows could not learn either. One of them sees 9 transactions a second there, so most of its intervals of 25 ms have no answer.

## The design

Processors belong to a machine, so the window that guards them does too. A shard's own window still follows its queue for backends and the way there. A machine's follows the strain and the round trips of all its shards. Its bounds are those of up to 16 shards, so they are lower than before only on a machine with more.

An attempt passes its machine's line, and then its shard's. While it waits for the shard it does not count on the machine, and afterwards it goes first there. A straggler's reports go to its own line. So one bad shard still holds up no other.

That replaced the weights by which shards on one machine shared the wait. A gate now has one lock, since an attempt moves between lines.

| Considered | Why not |
| --- | --- |
| Smaller windows for each shard | With one or two places, a transaction that waits for a row closes its shard. |
| Only the machine's window | After a failover all retries would meet the new primary at once. |
| Two gates in a row | The second would take a wait at the first for a client's pause, and refuse closed loops. |
| **A machine's bounds are those of 4 shards** | Built first, and lost: see below. |

## Figures

All are by [`run`](fixed-costs/run) on 32 AMD EPYC cores, for 10 s after 6 of warm-up. The columns are one cluster each, and the rows follow each other on it. **Each is one run, and the host stole up to 2.5 of the 26 cores.**

| 64 shards | 520c3ed3 | With machines' windows |
| --- | --- | --- |
| 20,000 offered, from cold: goodput | 9,700 | 16,500 |
| … refused; abandoned | 1,580; 53,841 | 17,775; 0 |
| … single-shard median, ms | 9,044 | 209 |
| … primaries' backends | 9,983 | 4,737 |
| Closed loop | 14,900 | 16,800 |
| 75,000 offered: goodput | 11,400 | **9,700** |
| … refused; abandoned | 0; 414,461 | 206,204; 171,254 |

So a load just over capacity no longer collapses. **At four and a half times capacity, goodput is still only 58% of it**, and lower than with no refusals.

On the other shapes, [variants](variants/machine-window-switches.patch) took [turns](fixed-costs/turns.py) of 3 s. "Apart" gives each shard a machine of its own, which is the old gate without its weights.

| Thousands a second | Machines' windows | Apart |
| --- | --- | --- |
| 20 shards, closed loop | 39.1; 41.4; 43.7 | 38.7; 44.5; 42.0 |
| 20 shards, 60,000 offered and refused | 27.8; 32.3; 32.0 | 28.0; 34.3; 35.2 |
| 8 shards, closed loop, with the bounds of 4 shards | 20.3; 23.5; 24.6 | 22.5; 26.2; 23.8 |

None of those differences is beyond the noise, but the last two lean against it. Eight shards did not run again with the present bounds.

## Too narrow a window loses

With the bounds of 4 shards, 384 were in flight on the 64. A closed loop then made 12.8, 5.9 and 5.2 thousand a second in its turns, against 14.3, 11.6 and 8.3 with no admission. The host stole 6 cores in that run, but the order was the same in all three rounds. Where each wake-up finds one request, a statement is cheaper the more are in flight. And round trips take over 10 ms at any useful load, so the window sits at its least.

## A verdict that held by luck

The model of a cold start on many shards failed with the new lines. A trace showed that it had only just passed before. Only the sessions that waited while a crowd grew were marked as an open loop's, which was 45 to 50% of them, and the verdict needs half. Now all that have a place at that time are marked.

## What is left

- **Refusing costs more than waiting.** At 20 shards a load of 135,000 that passed for a closed loop kept 91% of capacity from cold, and 8 shards kept all of it, both with the bounds of 4 shards. With refusals, 20 shards keep 74 to 87%. A target of 25 ms for round trips, in place of 10, made 33.8, 34.2 and 35.3 in the second row above. Try that first, in whole runs. Not spreading the gateway's threads changed nothing.
- DDL under overload was not timed again.

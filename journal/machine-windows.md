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

## A target of 25 ms

A machine's window narrowed while it was saturated and the mean round trip was 10 ms over the shortest. But a trip waits for a processor in the gateway, the node and the backend, so any useful load passes that. Under refusals the window sat at its least, and the shards ran short of work while the gateways refused it. The target for whole trips is now 25 ms.

[Variants](variants/wider-windows.patch) took turns of 3 s at three times the closed loop's rate. The figures are means of 4 to 10 turns, in thousands of statements a second.

| | Closed loop | 10 ms | **25 ms** | … and twice the floors | … four times | … 25 ms on the way too |
| --- | --- | --- | --- | --- | --- | --- |
| 6 shards on 6 crowded cores, data in memory | 9.7 to 10.5 | 5.5 | **6.3** | 6.5 | 6.3 | |
| 20 shards on 26 quiet cores | 43.0 | 29.8 | **35.5** | 35.9 | 41.3 | 36.3 |

So the target gains 15 and 19%, and won in all five rounds on 20 shards. A closed loop made 45.3 with it against 41.3 there, and 22.9 against 24.0 on 64 shards, both within the spread of the turns. The latency of admitted transactions was not recorded. In the model their p99 still keeps under 250 ms.

**The goal of 90% is missed: it is 63 and 83%.** And the second is flattered, since the client could send only about 1.7 times the capacity and abandoned the rest. That also spoils the figure for four times the floors. Half of those in flight were waiting for that client, which a wide window hides. Such floors let 6,144 in on 64 shards, which [collapsed](#the-problem), so they were not taken.

## What a refusal costs

On the six cores, gateways took 1.2 cores in the closed loop, and 2.2 while they refused 14,000 a second and served two thirds as much. That is 100 µs a refusal, and a quarter of the machine. On ten quiet cores it was 85 µs and a fifth. The profile is flat but for the system calls: a write to a client on the same machine takes 17 µs, a read 5, and a refusal has about one and a half of each, since some come between `BEGIN` and `ROLLBACK`. At 2.2 refusals for each transaction served, **those alone are 8% of the machine.** So 90% is out of reach where gateways share their processors with shards, unless fewer are refused, and then the client's backlog makes every answer late.

With 3 of the 10 cores for the gateways alone, the old target kept 82% in place of 70%, and left 0.8 of the shards' 7 cores idle in place of 0.3. The new target was not measured that way. Nor did it help to hold each first batch for a convoy of 8 ms (6.3), or to give the gateway no spare threads.

## At full size

In [five runs](where-the-time-goes.md#with-a-window-for-each-machine) with the old target, 6,900 to 7,500 attempts were in flight, whatever the goodput. The floors allow 6,144. The limits' medians, at four gateways in four of the runs, were 660 to 830 against a floor of 512. In the second run only a tenth of those in flight were at a backend or before one, and the rest waited for links, clients, ticks and commits.

| Primaries on a machine, in that run | 3 | 4 | 5 | 6 | 8 |
| --- | --- | --- | --- | --- | --- |
| Idle, % | 33 to 35 | 22 to 23 | 17 to 24 | 14 | 8 |
| Its longest wait was for admission | no | no | at four of six | yes | yes |

A floor grows with the primaries, and one machine shows that 8% idle can be reached. Those with five held work back at 17%, which is the gate's own line for saturation. **So admission did refuse work that the machines could have done.** Trips averaged 23 ms, so the new target should let more in. That is reasoning, and [a patch](variants/full-size-turns.patch) that would compare wider floors within one run has not been used. The uneven numbers were [placement's](placement.md#when-the-spared-machine-has-recovered).

## What is left

- Floors that follow the time that attempts spend away from any processor. Behind 4 ms of the rig, twice the capacity kept only 64 and 69% with the old target, and left 1.3 of 10 cores idle in place of 0.8.
- Refusing before a batch is bound and routed, which may save a quarter of a refusal.

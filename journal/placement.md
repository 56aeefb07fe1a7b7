# Placing primaries

After a cut, three zones led 0, 52 and 12 shards for good, and a zone with 20 ms of delay kept its primaries.

## Who decides

| Option | Why or why not |
| --- | --- |
| A fixed preferred member for each shard | No coordination, but it moves primaries that are already even in another way, and is uneven while a machine is down. |
| Every primary computes the same plan, and makes its own move | They see the topology at different moments, so plans cross. Health would have to be stored and sent to every node. |
| **The primary of shard 0 plans, in rounds** | Chosen. It keeps no state, and asks nobody while the topology is even. It moves itself last. |

These were reasoned, not built.

Single moves get stuck: machines that lead 3, 2 and 1 may need the first to give to the second and that to the third. So the planner searches for chains, breadth first. In 1,000 seeded layouts it matches an exhaustive search over machines. Over zones it is only a local best, which is exact when every shard spans them all. Each chain lowers a sum of squares, so plans end, also when half of each is dropped.

## Slowness

Commit latency mixes load with place, and a standby has none to compare. So both measure the same two things: a round trip to the nearest other member, and a durable write. In a slow zone both neighbours are far, while each of the others has a near one.

A saturated primary measures everything as slow, and its load would follow it. So each figure is the least of three tries, and four times a round trip to the node itself is taken off. A primary leaves at 2× + 10 ms and comes at 1.5× + 5 ms; a property test shows that no pair of paces does both. Members on one machine are never compared. The oracle uses the same rule, since every transaction waits for a tick.

The test kernel has no `netem`, so the real-cluster test delays links in a proxy. What real delays and capped disks then showed is in [recovery-time](recovery-time.md#leaving-a-slow-zone-or-disk).

## Waiting for exports

The first version looked in `pg_stat_activity`, and the test's open reader was ended all the same: between quick statements it holds no backend. A move now also waits for the oracle's horizon.

In the test, a machine's three members return while a transaction stays open, and the spread is even again after 41 s: 10 s of probation, and 30 s of waiting.

## A busy machine

With a primary and its PostgreSQL confined to one core beside 30, 100 or 250 spinning processes for 35 s, the first of the three runs had an election. A longer fixed patience would slow every failover. A starved process wakes late by varying amounts before it is silent for long, and a paused one does not, so the leader reports its recent lateness and standbys add four times that, up to 1.4 s. Taking the worst case made a failover after any earlier pause take 2.6 s in place of 1.1, so it is the second worst. In the simulation a leader then survives stalls that grow to 1.9 s. The real runs were not repeated, since one election in three runs could not show a difference.

## On 20 machines

After a zone's cut had healed, the spread moved primaries whose third member was still being rewound. Each new term broke that rewind, and seven members copied their shards instead. A primary now stays while a member rejoins.

## Weak machines

At [full size](full-size.md#what-bounds-it) the slowest machine bounded the cluster, while a third of its cores idled. The first three were only reasoned about.

| Option | Why or why not |
| --- | --- |
| A weight for each machine, set or measured at its start | The worst machines were those whose hosts took their time, which changed from minute to minute. |
| Always spread by measured power | Noise would move primaries on like machines, and each move ends exports. |
| Move from any full machine to one with room | A hot shard's load follows it, and the building of an index would be ended on whichever machine finishes last. |
| **Move from a full machine, and only to a clearly stronger one** | Chosen. Load gives the occasion, and only hardware the reason. |

Power is the number of processors, times how fast the best of seven tries sorts 2,048 numbers, less the share that the host steals. The even spread [leaves a relieved machine out](#keeping-a-machine-spared), so the two plans cannot undo each other. Nor does it hand a loaded primary to a weaker machine that is busier.

One run on 16 shards at 35,000 statements/s, where one of four machines had five of its eight cores, and soon lost time to its host too:

| Primaries on that machine | Its power, against about 70,000 | Goodput | Refused each second |
| --- | --- | --- | --- |
| 4 | 39,000 | 31,000, rising to 35,000 | 2,100, falling to none |
| 3 | 28,000 | 27,000 to 30,000 | 2,200 to 3,600 |
| 2 | not noted | 35,000 | none |

Nothing was refused around the first move. Each took 22 s from the decision, with up to 30 s of patience for exports, which cost 60,000 refusals the second time. So a relief now waits 1.5 s, as a slow primary does. The threshold was 88% then. Admission refuses before a machine is that full, so it is now 85%.

**My wrong guess** was that a fifth more power shows other hardware. At full size, five primaries moved in ten minutes on ratios of 1.20 to 1.26. Two machines that had just been given one then counted as weak themselves: their power had fallen from 78,000 to 60,000, and from 74,000 to 67,000. Each move ended all four exports. So the ratio is now 1.4, and the test's machines lose power as they fill. One more move came during the bulk load, at 210 transactions a second, so the least rate is now 1,000 and not 100.

In the next ten-minute run only one machine was named, at 37,000 to 43,000. Its primaries stayed all the same. Without `set_additive` checkouts wait 15 s for the hottest sellers, and those passed for long writers. Now only DDL counts, and a statement that has run that long and waits for no lock. So the gain is shown only in the run on 16 shards.

## Keeping a machine spared

Ten minutes of overload at full size, with no relief in the build, moved 61 primaries and ended exports 48 times. The logs had 29 decisions to leave for a much quicker member, and 34 to even the spread again. A member that had stepped down took no primary for a while, but the other shards' members on its machine did.

| Who remembers | Verdict |
| --- | --- |
| The planner, by shard: a moved primary counts where it was | The first form. It forgot at shard 0's failover, could not move shard 0, and knew nothing of moves for slowness. |
| Nobody: weigh the spread by power | Reasoned only. A relieved machine looks stronger than it did when full, and would get its primaries back. |
| The meta nodes | Reasoned only. It needs a new stored form, for what may be forgotten at the cost of one move. |
| **The machine's own members** | Chosen. The survey asks one fixed member on each machine, so a new planner hears of it before its first plan. |

The rest are then evened among themselves, which can take as many moves again. In 15 seeded farms of 64 shards on unequal machines, it took 0 to 19 moves, and there were none in the next 24 minutes.

Six shards ran on three pretended machines, of which one had one core, shared with a spinning process, and the others three. Under 3,600 reads a second one of its two primaries left after about 20 s. The other stayed, being under the least rate, and nothing moved in the next 50 s. This form has not run on separate machines.

### When the spared machine has recovered

Hosts' other work moves within minutes. At full size two machines were relieved while they lost 22 and 15% of their time. In the next run they lost 6 and 2%, led three shards each and idled a third of the time. The machine beside them led eight, idled 8%, and had a fifth of all waits. It could give none back: the spread leaves spared machines out, and a relief went only to a stronger one.

| Option | Verdict |
| --- | --- |
| Spare for less than eight minutes | Every lull would then end exports twice. |
| Let the spread use a spared machine that has room | It plans all its moves at once, and would fill that machine. |
| **A full machine also gives a primary to one with at least two fewer, which stays under 85%** | Chosen. Such a move evens the numbers, so the load cannot lead it in a circle. |

In five seeded farms none came back before, and now one or more do, with no move afterwards. It has not run on separate machines.

## The standby that commits wait for

Nothing was built. Both standbys are fed together every 150 ms, and [the first to answer](replication.md) is the one waited for from then on. A standby that lost 80% of its processor time cost commits nothing.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Placing primaries

Primaries spread themselves as evenly over machines as their members allow, and then over zones. A machine is the host in a node's `addr`, and a zone is its `zone` flag. `sluice status` names each machine and zone that holds two members of one shard. On a single machine nothing moves.

The primary of shard 0 plans every 2 s, and moves a primary only if that makes the spread more even.

| Rule | Reason |
| --- | --- |
| A move waits until no transaction is older than a second, for up to 30 s. | A switch ends exports and dumps with 40001. |
| A member gets no primary for 10 s after it restarts or loses one, and for 30 s after it steps down. The wait doubles with each relapse within five minutes, up to 16 times. | A machine that keeps failing would draw primaries back each time. |
| Nor while it is slower than the primary by half plus 5 ms, or needs repair. | |
| A machine takes part in at most 12 moves at a time. | Each costs it a promotion or a recovery. |
| A plan that cannot be made even without such a member waits 45 s for it. | Its moves would be undone when the member is back. |
| A primary stays for a minute where `sluice switch` has put it. | That leaves time to stop the old one. |

**A weak machine gets fewer primaries** once it has been over 85% busy for 16 s, with 1,000 transactions a second or more. They go to machines with room that are at least 40% stronger, by their processors' number and measured speed, less the time that a host takes away. So load alone moves none. Such a move waits 1.5 s for exports, and is not made while DDL or one writing statement has run for 10 s.

The spread gives no primary to a machine that one has left for its weakness or slowness, until that has been half idle or about as strong as any for eight minutes.

Commits wait for whichever standby answers first, which is tried again several times a second.

A member's **pace** is a round trip to the nearest other member plus a durable write. A primary measures its own every second while it commits, and else every 5 s. It hands over when its best pace in four rounds is more than 10 ms above twice that of a standby on another machine, provided that both standbys have caught up. It then waits only 1.5 s for long transactions. Time spent waiting for a processor and the first 30 ms of the write are left out, and a primary that fills its own machine, or its links with WAL, stays, since the load would follow it. For the same reason it holds back streamed results for a last measurement, since its pings queue behind them. The oracle makes way for another meta node by the same rule, without the disk.

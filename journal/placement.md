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

# What bounds Pellbrook's run on separate machines?

## The questions

One machine cannot answer these. Its round trips take microseconds, its links need no TLS, and a gateway there has 8 links, whose writes gather, where Pellbrook's has 64.

1. At 2,340 statements/s for each shard and 2.5 cores for it, what fills first? A quarter of the cluster has the same load on each machine, so it can tell: 16 shards and 3 gateways on five machines.
2. Does the whole cluster carry 150,000/s for ten minutes, through its two kills? Only there do the hottest seller and the hottest event get their full rates.
3. At the same load for each shard, are 280 shards as quick and as cheap as 64?
4. Do the beat and the relayed acknowledgement keep every promise through real losses of power and one-way partitions?

[Scale](../docs/scale.md) has the final figures. Everything here is one run of 20 to 30 s, and the machines' speed changed from minute to minute. So trust the counts, and not the differences in goodput.

## A quarter of the cluster

| 37,500/s offered, on d06a5b1b | Goodput | Refused | Median, single-shard | Cores stolen by the host, of 40 |
| --- | --- | --- | --- | --- |
| As built | 27,400 | 25% | 0.11 s | 8.5 |
| Admission ignores delays on the way | 25,100 | 15% | 6.8 s | 7.1 |
| No admission | 28,800 | | 7.4 s | 4.6 |
| That, with sixteen beats under way and three threads for each gateway | 25,100 | | 11.7 s | 4.3 |

**My wrong guess.** At 30,000/s admission had refused 3% while 11 cores idled, and I took it to mistake jitter for a queue. But nothing more was served without it. The idle cores were on other machines than the one that had lost up to half of its time.

**Page images were most of the traffic.** With all the data loaded, nearly every write is the first to its page since the checkpoint. The machines sent 4.7 kB for each statement. With `wal_compression=lz4`, which the table's runs and all later ones have, it was 2.7. It is not the default, because a standby whose PostgreSQL was built without lz4 could not replay it.

**Four beats were too few.** A beat took about 12 ms, so one left every 3 ms. Between the last two rows the mean wait for a proof fell from 12.7 to 4.7 ms, and that for ticks from 12.9 to 7.4, for 2,400 beats a second in place of 540. The threads changed too, so that is not the beats' own gain. Kept: under 2 ms a trip it changes nothing.

## The whole cluster

| 120,000/s offered, with `set_additive` | Goodput | Refused | Abandoned | Mean wait on links, single-shard |
| --- | --- | --- | --- | --- |
| 19 machines for gateways and shards alike | 114,000 | 4% | 0.01% | 21 ms |
| The same, with `--admission-delay 500ms` | 109,700 | 0 | 16% | 27 ms |
| 15 for the shards, and a small one for each gateway | 94,300 | 2% | 28% | 16 ms |
| The same, with reads kept in their lanes; one machine lost 4.5 of its 8 cores | 104,100 | 7% | 11% | 18 ms |

A gateway beside a hot shard slows all its transactions, on all shards: one had 51 ms of waits on links for each statement, where the others had 9 to 20. Hence the last layout. Whether it carries more than the first, these runs do not show.

Three of the four began on cold backends, fell into arrears at once, and then refused too little. A longer `--admission-delay` made that worse.

In the first two rows every other machine ran with a [switch](variants/full-size-switches.patch):

| Switch | Seen | Verdict |
| --- | --- | --- |
| Primaries not kept on few processors | Waits on backends were no shorter. | Not kept |
| Epochs always of 10 ms | 12,300 epochs a second in place of 17,400, and no less processor time | Not kept |
| Gateways with three threads, and no reserved processor | Waits on links of 9 to 15 ms against 12 to 20, leaving out the one above, for the same processor time. These machines do their network work on the last processor, which is the first to be reserved. | Promising, but it was not timed on one machine, where reserving had won. A gateway on a machine of its own reserves none. |

## Reads fell out of their lanes

In the third row three machines took 100 ms for a backend's answer, where most took 10. Their counts told why:

| Each second | Reads in lanes | Imported snapshots |
| --- | --- | --- |
| A healthy machine | 2,850 | 380 |
| Two of the slow ones | 880, 840 | 2,000, 2,090 |
| The same two, with the change | 2,470, 2,700 | 610, 600 |

A statement left its [lane](lanes.md) after one slow batch, and came back only after a run of under 1 ms. Both were by the clock. So a machine that was once short of processors ran every read on a backend of its own, which kept it short. Now the backend's processor time counts while the node is strained. The two machines were still the slowest but one afterwards, so this was an amplifier and not the cause.

## What bounds it

The first series ended with these runs, on 7085f9a6 with 4165f582 and 86274dd8. One client machine of the long one lost half of its time, and had nearly all the abandoned transactions.

| Offered | Additive | Time | Goodput | Refused | Abandoned | Single-shard p50, p99, network's share, ms | Multi-shard, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000/s | yes | 10 min | 96,600 | 1.7% | 0.9% | 35, never, 1,590 | 124, never, 4,000 |
| 100,000/s | no | 90 s | 98,700 | 0.6% | 0.03% | 22, 1,440, 127 | 85, never, 348 |
| 150,000/s | yes | 30 s | 127,000 | 13% | 0.01% | 58, never, 193 | 215, never, 582 |

In the ten-minute run, of 160 cores:

| Backends | Shard nodes | Gateways | Replication | Meta nodes | Tunnels, the machines' agents and kernel threads | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 21 | 9 | 5 | 0.5 | 39 | 10 | 51 |

Processes that ended during the run are missing from the first columns.

**The slowest machine bounds it, while a third of the cores idle.** Keys are spread evenly, and so are primaries, whatever a machine's speed. Mean waits for a backend's answer were 3 to 13 ms on thirteen machines, 26 ms on one with slow processors, and 31 ms on one that lost 3.3 cores to its host. Primaries left that one six times for a quicker member, and ten moves then evened the spread again.

So the next step is for placement to weigh machines by the processor time that they have to spare, and not to count primaries. The next is the count of packets: 16 TCP segments for each statement, the tunnels' own included. A link carries about 200 requests a second here, so hardly any share a write.

## 280 shards

The earlier eightfold p99 is now 2.2 to 2.4 times that of 64 shards, or 2.8 to 4.1 in a run with kills. Those were other machines, so I claim no gain.

The mean multi-shard transaction waited 33 ms for links against 17, 17 for durability against 8, and 6 for proofs against 1.4. Its waits for rows, admission and the gateway stayed under 1 ms. One meta node also lost 1.7 of its 4 cores. So my reading is slow machines, but a run on even ones would have to show it.

The load left about 100 idle backends on each of the 280 shards, and 50 on each of the 64. The benchmark copies with two sessions for each gateway, which may be why. I did not check.

## Losses of power

The second run of `sluice verify` was clean, over 89,196 transactions. In the first, my script could not restart the nodes, because the cut had emptied its own files of process ids. So one machine after another stayed down, all four for about four minutes. 23 lookups were reported broken. The three that the report prints had found no gateway to connect to, and I did not read the others. Once the nodes were started, every other check held, and none of 8,860 commits was lost.

## The second series: its questions

One machine has one speed, so it cannot answer these.

1. Does a member's measure of its machine tell the weak ones, and do primaries leave them, once, under load? A quarter of the cluster can show that.
2. With that, and with clients that have room, what does the whole cluster carry for ten minutes, with and without `set_additive`?
3. On machines of even speed, are 280 shards as quick as 64?
4. Do today's protocols keep every promise through losses of power and partitions?

## The second series

[Scale](../docs/scale.md) has the two long runs. All were additive unless a row says otherwise. The machines were quicker than in the first series, and the settings differ, so the step from 96,600 is not the code's alone. What was timed by itself is in [epochs](epochs.md#on-a-slow-network) and [placement](placement.md#weak-machines).

| Cores of the members' and the gateways' machines | Offered | Goodput | What happened |
| --- | --- | --- | --- |
| 4 × 8 and 3 × 3, with 16 shards | 37,500 | 37,000 | 0.7% refused, in two bursts. None with `--admission-delay 500ms`. |
| The same on other machines, which lost a seventh of their time | 37,500 | 32,500; 35,700 | With that delay. The first fell 15 s behind, and refused nothing. |
| 15 × 8 and 12 × 3 | 150,000 | 132,900 | 9% refused. Gateways' machines were 63 to 87% busy. |
| The same, twice more, without TLS to clients | 150,000 | 95,000; 116,000 | Taken for closed loops: 14,000 sessions waited at the gates, and most machines idled. The second had no exports. |
| 14 × 8 and 12 × 4, of an older generation | 135,000 | 108,500 | The same, with the longer delay. All these precede the gate of 184c7528. |
| 15 × 8, with 8 × 3 and 4 × 4 | 150,000 | | Broken off after 90 s. Gateways whose machines lost over a tenth of their time refused most, while members were 30% idle. |
| 14 × 8 and 12 × 4 | 150,000 | 146,700 | Ten minutes |
| The same, not additive, on that run's data | 150,000 | | Void: two machines' disks filled. |
| The same, on new data | 150,000 | 141,600 | Ten minutes |

**Huge pages** were reserved on two of four machines between two runs. Their backends' time, relative to their nodes', went from 1.62 to 1.36 and from 1.53 to 1.47. On the other two it went from 1.53 to 1.62, and from 1.31 to 1.43. That is about 15%, from one pair of runs.

**What is next.** With `set_additive` a single-shard transaction waited 12.5 ms for other commits, against 3.0 without, and participants asked homes 1,300 times a second against 130. I did not find out why. A browse of the hottest event waits for all its prepared checkouts, and is then run twice, since later ones have landed meanwhile. On one saturated machine there were 680 reruns a second for 1,135 reads in lanes. Reads that share one imported snapshot would cost far less.

**280 shards** left question 3 open, since three of 18 machines lost a quarter of their time. One of the two client machines started late, by 164 ms at p99. The other's p99 was 129 and 365 ms, which is still 1.8 and 1.9 times that of 64 shards. Waits for ticks and proofs grew fivefold and more, which slow members do not explain.

## Figures on 7085f9a6

Virtual machines with AMD EPYC cores: 15 of 8 cores for the members and one meta node, 12 of 3 for the gateways, and 2 of 2 for the other meta nodes. Clients had five or six machines of their own. The slowest fifth of the machines that we got were given back unused. PostgreSQL 15.18, TLS between nodes, and `--max-backends 256 --shared-buffers 768MB --pg-setting wal_compression=lz4`.

Each figure is from one run of `sluice bench pellbrook`, as in [bench](../docs/bench.md#several-machines), on 7085f9a6 with the changes of 4165f582 and 86274dd8.

Machines differed in speed by up to a factor of two, and in each run one of the members' lost a third or more of its time to other tenants. They talked through tunnels in user space, which with the kernel's threads took a quarter of the cores. A bare round trip took 1.5 ms when idle, and 2 to 7 ms at the median under load.

A refused or abandoned transaction is infinitely late: "never". The [network's share](../docs/bench.md#figures) is a p99 too. [Additive](../docs/hot-rows.md) says whether the sellers' balances were declared so.

| Offered | Additive | Time | Goodput | Refused | Abandoned | Single-shard p50, p99, network's share, ms | Multi-shard, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000/s | yes | 10 min | 96,600 | 1.7% | 0.9% | 35, never, 1,590 | 124, never, 4,000 |
| 100,000/s | no | 90 s | 98,700 | 0.6% | 0.03% | 22, 1,440, 127 | 85, never, 348 |
| 150,000/s | yes | 30 s | 127,000 | 13% | 0.01% | 58, never, 193 | 215, never, 582 |

- **The slowest machine is the limit.** A third of the cores were idle in the long run, while the shards on two machines were congested. Primaries are spread by their number, whatever a machine's speed. Six left the slowest machine unprovoked, and ten moves evened the spread again.
- One of that run's client machines lost over half of its time. It had 99.5% of the abandoned transactions, and set the network's share. For the other five that was 390 to 560 ms for multi-shard transactions. One export missed its pace.
- Without the declaration, multi-shard transactions waited 64 ms for rows on average. With it they waited 1 ms, and 13 ms in the overloaded run.
- When 120,000/s met backends that had yet to start, three runs of four fell seconds behind, refused too little, and abandoned 11 to 28%.

A gateway was killed at three minutes, and a primary at six. Neither came back. Goodput in thousands, second by second from just before: 98, 76, 86, 90, 88, 81, 99 for the gateway, and 101, 92, 98, 100 for the primary.

![Goodput and latency in the ten-minute run](pellbrook-64-shards.svg)

## Losses of power, a third time

Since the last such run, elections have got a reprieve, epochs have changed, and a primary writes evicted pages as they come. Do all promises still hold when whole machines lose their unsynced writes, and through one-way partitions? One machine can only imitate that. Four machines of members and three of gateways and meta nodes are enough.

`sluice verify --dsn` ran for 480 s on a9cda2f1, with 6 shards of 3. Power was cut on one machine five times, once while it was cut off; on all four members' machines once; and on all seven once. There were six partitions, three of them one-way. Every promise held, over 169,621 transactions with 91,565 acknowledged commits. The feed was not checked.

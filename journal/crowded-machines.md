# Why did a statement cost so much more on 64 shards of one machine?

**Partly because rules that suit eight shards were wrong for 64.** Twelve small gateways reserved twelve of 26 processors. The 128 standbys preempted everything else. And each member's chores were a share of a processor, where 7.4 members had to share one.

**Mending those brought the closed loop level with the first version's, and not to the goal of 1.25 times that. 15,000 a second do not hold.**

## The problem

With 64 shards of 3 and 12 gateways on 26 cores, a closed loop did 21,500 to 24,700 statements a second, where our first version, 5634f6e, did 25,500. [Earlier trials](fixed-costs.md) had tried one idea at a time, for a few turns each. A turn's goodput varies by a fifth, so they could see nothing.

## Method

Each turn of 3 s set all [switches](variants/crowded-turns.patch) at once, by a row of a Hadamard matrix, and its last 2 s counted. So every turn says something of every switch. A figure is the mean of the turns with a switch, less that of the others. The machines had 32 AMD EPYC cores, and each series ran on one fresh cluster of the shape above, at scale 0.08.

**Differences of under 2,000 a second or 0.2 cores are noise,** and the switches' gains do not add up. In the second series the host took two cores.

## The first series

The closed loop averaged 22,200 a second in 48 turns. The open loop had 32 turns at 14,000.

| Switch | Closed loop, thousands a second | Cores at 14,000 a second |
| --- | --- | --- |
| **No seats** | **+5.0**, and 1.4 fewer idle cores | Primaries −0.5, gateways +0.3 |
| **40 ms and not 10 before the other standby is fed** | +1.1; receivers, replay and standbys' nodes −0.6 cores | None |
| Epochs twice as long | +2.7 | None |
| Beats three times as far apart | +3.1 | Gateways and meta nodes −0.4, and 2.4 ms more for the median |
| **No scrub** | −1.6; standbys' nodes −0.3 cores | Standbys' nodes −0.4, primaries' −0.3 |
| **No checkups, and no measuring of files** | +0.4; standbys' nodes −0.5 cores | Standbys' nodes −0.4 |
| No marks of the WAL's end in files | +1.7 | Primaries' nodes −0.2 |
| The page guard never has a thread of its own | −1.2 | None |
| A timer slack of 5 ms for Go's monitor thread | −0.5; nodes −0.6 cores | Nodes −0.7 |
| **Replay rests four times as long** | −0.1; standbys −0.4 cores | Standbys −0.7 |
| No spares are prepared | −0.9 | Standbys −0.3 |
| **Nests never roam** | −1.8, and 1.9 more idle cores | **Primaries −1.3** |
| Fewer looks for bulk writers, and fewer snapshot holders | +0.6 | Primaries' nodes −0.3 |
| Processors' times are read a third as often | −0.5 | None |
| The lazy standby is fed a third as often | +1.1 | None |

## The second and third

Both had no seats for small gateways. The third also had the chores, the patience and the small nests of today.

| Switch | Closed loop | Cores at 15,000 a second |
| --- | --- | --- |
| *40 turns at 19,500 a second, and 24 open ones* | | |
| **Chores stretched, and a patience of four usual trips** | **+2.9** | Standbys −0.65 |
| **Small nests stay at home** | +0.3, and 0.8 more idle cores | **Primaries −1.2** |
| Epochs twice as long on a full machine | −0.6 | None |
| Beats two or three times as far apart | +1.2 | Gateways −0.2, and a far worse median |
| A timer slack of 5 ms | +2.4 | Nodes −0.4, and a far worse median |
| A gateway gets no thread for its waiting | −1.3 | None |
| A standby's node and receiver keep to one processor | −0.4 | Standbys −0.35 |
| *24 turns at 27,600, and 16 open ones* | | |
| **Standbys do not preempt** | **+5.9**, and one idle core fewer | Standbys −0.5 |
| A timer slack of 1 ms | +2.1 | Nodes −0.5 |
| Each gateway and meta node keeps to one processor | −1.3 | Those −0.6 |
| A standby's node and receiver keep to one processor | −0.1 | Standbys −0.6 |

On smaller shapes, seven turns each, preempting neither gained nor lost:

| Standbys | 8 shards, closed loop | At 15,000: all transactions' p99, ms, and standbys' cores | 20 shards, closed loop | At 32,000 |
| --- | --- | --- | --- | --- |
| Preempt | 24,700 | 29; 1.04 | 42,000 | 54; 2.64 |
| Do not | 25,600 | 28; 0.93 | 39,400 | 64; 2.43 |
| Do not, and keep to one processor | | 30; 0.80 | | 46; 1.95 |

## What was kept

- **A gateway's first seat takes 0.6 of a processor, not 0.3.** Each of the twelve used a third of its seat. All primaries had to do with the other 14 processors, and used 13.7.
- **Beyond four members for each processor, [standbys do not preempt](queues.md).** Below that they still do, since many more turns had shown a shorter tail on eight shards. The limit lies between the shapes that were run, at 2.4 and 7.4.
- **A busy member's chores are stretched by the members for each processor,** up to eight times: the scrub, checkups, and the measuring and listing of files. Replay rests up to twice as long. The price is that damage which nothing reads is found that much later while the load lasts. The page guard still judges each read, and a member without it is never taken for busy.
- **The other standby is fed after three usual trips,** between 10 and 40 ms. On a full machine 10 ms were often over, so both standbys flushed, which made both slower. Where trips are that slow, a standby that falls silent now delays a commit by up to 30 ms more. The turns ran with four trips.
- **A nest that shares its home stays there while it is small.** Its statements cost an eighth less. It roams from 0.4 of a processor on, so that a hot shard is not held back.

## Whole runs

Fresh clusters, one after another on one machine, in this order. They are too few for ranges. The runs of 60 s and those of cfbaea4a each shared a cluster, the open loop first.

| Build | Seconds | Processor time that the host took, s | Closed loop | µs a statement; the gateways' | At 15,000: single-shard and multi-shard p99, ms |
| --- | --- | --- | --- | --- | --- |
| With the changes | 60 | 591 | 23,200 | 977; 179 | 442, 844 |
| 5634f6e | 30 | 209 | 20,300, and 369 refused | 1,072; 130 | |
| Without them, cfbaea4a | 30 | 36 | 19,100 | 1,227; 202 | 188, 307 |
| With the changes | 30 | 12 | 25,100 | 894; 166 | |
| 5634f6e | 30 | 13 | 25,600, and 11,035 refused | 908; 109 | |

On the quiet host that is 1.3 times the build before, and 0.98 times the first version. The only open loop with all changes met the host's worst minutes. The third series, on a quieter machine and with its switches turning, had 36 and 79 ms over 100 s.

Eight shards [got no slower](long-runs.md#whole-runs) than 4b03981b in an open loop. Their closed loop, and 20 shards, were not run in turn with an earlier build.

## What stands in the way

- **A wake-up serves one request.** A primary's node has about 400 requests and 400 wake-ups a second, and takes 250 µs a statement, twice what it does on eight shards. Its profile is as flat as there. A gateway takes 250 µs at 15,000 a second and 166 in a closed loop.
- **Go's monitor thread** makes about a quarter of a primary's switches and two fifths of a standby's. A timer slack saves half a core in every series. It was not kept: setting it takes `CAP_SYS_NICE`, the threads that the monitor starts inherit it, and a blocked call holds up a node for longer.
- **A standby's node and receiver on one processor** saved 0.1 to 0.6 cores on all three shapes, with no worse tail. It was only tried from outside. Programs that the node starts must not inherit that processor.
- **The pools still reach 5,000 backends,** at 100 starts a second. With `--max-backends 48` they reached as many within 20 s, and served 22,700 a second. Each primary may have 32 more for `COMMIT PREPARED`.
- **One or two processors still idle** in a closed loop. This kernel was started with `sched_vcpu_pack=15`, which may be a cause. Seats explained 1.4 of them, and preempting standbys one.
- Huge pages for the nodes' own memory, and the cost of `max_connections` at 576, were not measured.

## Wrong guesses

- That it was the fixed work of 192 nodes. All chores together were under two cores, and the two rules of scheduling were worth more.
- That longer epochs or rarer beats would pay. Both looked good in the first series, and not in the second.
- [That seats did no harm at 64 shards](fixed-costs.md#beside-the-first-version), which three turns had seemed to show.

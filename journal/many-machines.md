# On separate machines

*Most sections are about the first release. Its shared window of admission and its WAL senders are gone: see [attempt](attempt.md#admission) and [replication](replication.md).*

[Scale](../docs/scale.md) has the current figures.

## 12 shards

Five virtual machines of 8 cores: four with 12 shards of 3, three gateways and the meta nodes, and one with the client. PostgreSQL 15, 20 million rows, 3,000 sessions, one export, TLS between nodes. Their traffic went through tunnels in user space, which ran on the same cores. Machines differed in speed by up to a factor of two. Each line is one run of 10 to 15 s, on builds near 40a1f78.

| Offered | Goodput | Browse, p50 | Single-shard p99 | Multi-shard p99 | Busy cores, ours and PostgreSQL's | Tunnels |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000/s | 12,005/s | 5.9 ms | 62 ms | 162 ms | 13.1 | 4.9 |
| 21,000/s | 20,755/s | 19 ms | over 1% refused | over 1% refused | 16.5 | 4.3 |

Every answer and invariant checked out.

## What bounds it

**Latency: the network.** A bare TCP round trip took 2.4 to 5 ms when idle, and 4 to 10 ms under load. A statement needs two, client to gateway and gateway to shard. An interactive checkout over 8 shards has 19 statements, so it cannot finish within 50 ms there, on any system. With one round trip for each statement it would still miss.

**CPU: replication.** WAL senders, receivers and replay took a quarter to a third of our share, since each flush wakes six more processes. Merging flushes with `commit_delay` gave back 3 to 6% of the whole; see [commit](commit.md).

The cost for each statement fell from 1,090 to 795 µs between the two rates, as wake-ups were shared.

## 64 shards: admission refused while half of the cores idled

The first run on 64 shards (6f86e68, 17 machines) levelled off at 47,800 statements/s. Admission was then rewritten on one machine with 8 shards. Back on 64, with 26 machines, it refused half of the load while they were 55% busy. Two rules that suit a few near shards had combined:

- **Any one shard's queue narrowed the shared window.** A gateway hears from each of 64 shards once or twice in an interval, so some shard nearly always seemed to have a standing queue. Shards that waited for the window then counted as congested, and it sank to its floor. Now over a third of the congested shards that reported must have a queue. In the model, 64 healthy shards with scattered queues had 15,000 of 20,000 transactions refused before, and none after.
- **The pool rested between new backends,** as it should on a full machine. Here transactions kept backends over slow round trips, so more were needed and the processors had room. The queue for them was reported as congestion. The pool now rests only when under a quarter of the machine is idle.

| 150,000/s offered, one run of 15 s | Goodput | Refused | Busy server cores | Backends in use |
| --- | --- | --- | --- | --- |
| before | 78,800 | 48% | 72 | 2,600 |
| with 5a32d5f and 2c4f01c | 141,600 | 4% | 105 | 7,000 |

The two changes were not timed apart.

## Ten minutes: a collapse that short runs hid

The same load for ten minutes ran at 145,000/s for a minute, sank to 2,000/s by the fourth, came back to 126,000/s, and sank to nothing by the tenth. The mean was 60,800/s. The kills at five minutes had no part in it.

What we measured, in the last second: 12,544 branches waited for turns, 2,235 of them on one shard. 12,342 backends were in use, up to 200 on a shard. The gateways had 32,517 sessions for 20,000 clients, so sessions whose clients had given up after 15 s were still there. Admission's shared windows were at their floor.

A later run at 90,000/s showed the rows: the hottest sellers' accounts, with standing queues on the same shards. At over 100 ms for a checkout, they get more buyers than they can serve. The rest is reasoned. Each waiter holds turns and backends on other shards, which makes more rows slow. Admission does not see it, since waits for locks do not narrow a window and a transaction stops counting after a second. The old rules may have hidden it by refusing early; they were not run this long.

222b5d8 ends a session whose client has gone, and fails a waiter after 500 ms in a long queue if its snapshot is fixed. With it, 150,000/s were offered for five minutes, and goodput stayed between 123,000 and 140,000/s in every 5 s until the kills at four minutes. The first run had fallen to 2,000/s by then. At the end 1,665 branches waited for turns. Clients restarted 940 times a second.

That is not yet proof. The second run had 20 machines in place of 26, so admission let less through, and it was half as long. The hottest rows still had queues of hundreds, with waits of 20 s, and 17,288 transactions were given up.

## Placement

All on 20 machines, with more offered than was served, on b387b89 and 12 s each. Differences under 10% are noise.

| Gateways | Other settings | Goodput | Round trip to a gateway's machine, p50 |
| --- | --- | --- | --- |
| 3 on each of 4 machines of their own | primaries not kept on few processors | 86,600 | 14 ms |
| the same | that, and `commit_delay` of 4 ms | 81,700 | 14 ms |
| the same | `commit_delay` of 4 ms | 84,000 | 18 ms |
| the same | `commit_delay` of 2 ms, 320 backends | 97,200 | 15 ms |
| 1 on each of 12 machines, 8 of them with shards | the same | 108,000, once warm | 5 ms |

We had expected gateways to do best on machines of their own. But every statement crosses its gateway's tunnel four times, and the tunnel's process stood at one full core while half of the machine idled. That is this network's doing, and may not hold on another.

Keeping a primary on few processors made no difference that we could see. A `commit_delay` of 4 ms cut replication from 19 cores to 14.5, and gained no goodput while backends were the limit. Primaries and standbys on separate machines were not tried.

## 280 shards: everyone asked shard 0

With 100 new gateways and 200,000 sessions, commits ran at 655 a second in place of 5,800, and did not recover. Shard 0 had a queue of about 69,000 for its backends.

A gateway has shard 0 describe each statement that is new to it, and all are new after any DDL. Until one answer came, every session asked for itself. The queue took seconds, so most gave up, restarted and asked again. We think that it never cleared because a checkout's statements are met one after another, each behind the whole queue. With 12 gateways the same thing had passed in 6 s.

Now a gateway asks once for each statement, outside any transaction (4c39a7b). The same run then served all that was offered. No probe sees that read, so it gets a second, and then the session asks within its transaction as before.

Our first explanation was that each of those transactions kept a backend on shard 0. The test written for it passed without the fix, which is how we learnt otherwise.

## Links between shards

A participant asks the home when a statement waits over 30 ms for a decision. Statements that had stopped waiting still counted, so on this network a fifth of all prepared branches asked (969 of 5,271 a second at 280 shards). Without those it is a tenth (546 of 5,204; 01e38d0).

That still opens links between most pairs of shards in time, and an idle link was never closed. Judging by goroutines, about half of the 78,000 were open after a minute. It is the one cost that we saw grow with the square of the cluster. Asking through the gateway would avoid it, but a stalled gateway is the very case that the question is for. Idle links have since come to be closed, after 30 to 60 s.

## Not explained

- On the crowded machines of the 280-shard runs, a few primaries were replaced although none had been killed.
- There, exports waited up to 13 s for their first row, and some restarted because a snapshot had expired.
- One of 189 switches, run 32 at a time, reported a broken link.

## Power loss

The same machines ran 6 shards of 3 under `sluice verify --dsn` for 330 s, through 27 faults: power cut on one machine (8), on all four at once (3), one-way partitions (8), a full partition (1), pauses (4), and clocks moved by three days (3). A power cut dropped every write that had not been synced. All checks held over 250,204 transactions with 71,292 acknowledged commits.

## The rebuilt core on 20 machines

The ten-minute run gave 124,000 statements/s with 15% refused, where the first core had given about 96,000 in a run of seven minutes and 130,600 in one of five. Those were other machines, and these differ twofold, so we claim no gain here.

- **We suspected the gateways and were wrong.** A median browse took 10 to 16 ms at 70,000/s. But a bare TCP handshake, which no process of ours touches, took 3 to 21 ms from the clients, the same as a gateway's answer to its first packet. The tunnels between the machines are the latency.
- **Where the processors went**, on one machine at 110,000/s: clients' backends 31%, shard nodes 18%, the nodes' own backends 6%, receivers and replay 6%, tunnels and kernel threads 16%, idle 23%. It had about 450 client backends, a quarter of them under 20 s old, and page faults were a fifteenth of their time. Slow round trips keep backends for long, so there are many and each is cold.
- **The hottest sellers' rows** still cannot keep up: at 110,000/s nothing was refused, but 533 checkouts of 153,000 waited until their clients gave up.
- **Slow machines caused switches.** 11 primaries left machines that had lost up to 3.5 of their 8 cores to other tenants. Under load a clean shutdown rarely fits its 200 ms, so each then needed a rewind.
- Two faults of the new WAL sender showed only here: see [replication](replication.md#what-showed-only-at-full-size).

## 280 shards on 355 small machines

The figures are in [scale](../docs/scale.md#280-shards). What they leave open:

- **Overload feeds itself.** 70,000/s were meant, but one of 12 client processes missed the start. Gateways' machines had 41.6 cores busy and 18.2 stolen of 70, while members had 165 of 282 busy and the meta nodes 2.1. Clients restarted 1.5 million transactions. With fewer gateways than the rate needs, admission did not keep the rest quick.
- **Overload moves primaries.** Nine handed over to a standby that looked much quicker, one stepped down, and about seven more leaderships ended. Fifty moves then evened them again. On one core, a busy primary looks slow beside an idle standby; we did not confirm that as the cause. At 22,400/s none moved.
- **A stall before the kill.** At 22,400/s, 505 transactions were abandoned in seconds 29 to 39. The same rate for each shard at 64 shards abandoned none. Not explained.
- Busy cores for members, gateways and meta nodes were 85.8, 28.3 and 2.4 at 280 shards, and 17.9, 6.0 and 1.2 at 64.

## From 8 to 280 shards, on the first core

These have not been measured again.

Each shard got 150 statements/s, 700 sessions and a tenth of its full data. Gateways shared the shards' machines. At so low a rate few wake-ups are shared, so compare these columns only with each other. Commit 01e38d0; where there are two figures, the second is from a run on 4c39a7b.

| | 8 shards | 64 shards | 280 shards |
| --- | --- | --- | --- |
| Server machines, gateways, sessions | 3, 3, 5,700 | 5, 23, 45,700 | 20, 100, 200,000 |
| Time | 20 s | 30 s | 40 s, 20 s |
| Goodput | 1,175 | 9,550 | 41,600, 42,400 |
| Per busy core | 504 | 557 | 493, 531 |
| Single-shard p50 and p99, ms | 4.3, 28 | 8.7, 139 | 40 and 2,950, 27 and 1,110 |
| Oracle: ticks a second, and its node's cores | 370, 0.07 | 2,800, 0.14 | 7,000 and 0.30, 3,600 and 0.17 |
| etcd: writes a second | 1 | 1 | 1 |
| Largest meta node, MiB | 53 | 93 | 390, 530 |
| Gateways' links to primaries | 24 | 1,472 | 28,000 |
| Goroutines of shard nodes, for each shard | 180 | 410 | 1,360, 1,270 |
| From nothing to every node healthy | not timed | 12 s | 28 s |

The machines of the 280 shards were about 75% busy, and most exports there missed their pace. In the 40 s run a gateway and a primary were killed at 25 s. Goodput in the next seconds was 40, 41, 32, 36, 37 and 40 thousand, and 0.5% of the run's transactions were refused. Idle, those 943 nodes and their PostgreSQL took 5.3 cores.

Medians on the idle clusters, from one client, in ms:

| | 8 shards | 64 shards | 280 shards |
| --- | --- | --- | --- |
| Point read | 5.6 | 4.7 | 4.2 |
| `count(*)` over all shards | 6.8 | 7.9 | 18 |
| Update of a reference table | 22 | 27 | 57 |
| `CREATE TABLE` | 51 | 113 | 204 |
| `ALTER TABLE ADD` | 44 | 72 | 140 |
| Lookup of a committed transaction | 5.3 | 4.9 | 13 |
| Lookup of an aborted one | 14 | 27 | 47 |
| `sluice status`, once | 69 | 171 | 367 |

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### 280 shards

These runs are older, on 7085f9a6 with the changes of 4165f582 and 86274dd8. Each shard got 80 statements/s and 200 sessions, at `--scale 0.02`, additive, with no exports. About 47 members shared each machine of 8 cores, and eight gateways each of 3. The meta nodes had 4 cores each. It has not run on 1,000 machines.

| | 64 shards, 23 gateways | 280 shards, 100 gateways | The same, with two kills |
| --- | --- | --- | --- |
| Members' machines, and how many lost a quarter of their time | 4, 0 | 17, 5 | 18, 3 |
| Offered, and for how long | 5,120/s, 40 s | 22,400/s, 40 s | 22,400/s, 60 s |
| Goodput | 5,102 | 22,367 | 22,344 |
| Per core that Sluice and PostgreSQL kept busy | 495 | 483 | 436 |
| Single-shard p50 and p99, ms | 8, 76 | 13, 182 | 10, 213 |
| Multi-shard | 33, 205 | 61, 442 | 45, 836 |
| Beats a second | 6,400 | 24,700 | 24,900 |

Nothing was refused or abandoned. The cost of a statement holds, but **the p99 is over twice as high** at 280 shards. The waits that grew most are those for links and standbys, which fits the slower machines. The runs do not separate that from size.

The last column ran first. One machine had lost two thirds of its time, and about 70 primaries changed. It was then taken away, so in the middle column 46 shards had two members. At so low a rate few wake-ups are shared, so do not size a cluster from these figures.

In a simulation of the real protocols, a transaction takes [as many messages and steps](growth.md#counts) at 280 shards as at 8.

### What would limit 1,000,000 statements a second

This is reasoned from the runs above.

| Limit | Why |
| --- | --- |
| Slow machines | Among 1,000 some always are. A multi-shard transaction waits for its slowest shard, and holds backends and readers up on the others. |
| The hottest event's shard | It would get about 8,900 statements/s, and the load moves to another shard every second or so. Each primary needs room for that. |
| Packets | Each of 28,000 links would carry about 50 requests a second, so every message is a packet and a wake-up. |
| The oracle | It spaces 100 gateways' beats 2 ms apart, which adds about 1 ms to a statement. Its failover stops all commits for a moment. |
| An archive | Each point holds back all commits until the slowest shard has answered. These runs had none. |
| Long snapshots | An open `REPEATABLE READ` transaction, such as a cursor's, keeps old row versions on every shard. |

### Zones

64 shards of 3 on 15 such machines of 8 cores, in three zones, with 40 million rows and 20,000 sessions, at 25,000 statements/s. That is half of what a closed loop from one client machine reached there. Each zone's clients stay with its gateways, and "others" are those of the other two zones, whose p99 is usually about 120 ms. One run, on c164f05 with the change of 39b46f1, which is older than the figures above. Nothing was refused.

| Fault | Its shards serve again after | Others' p99 |
| --- | --- | --- |
| A zone is cut off for 15 s | 2.5 s | Usual after 4 s. Up to 0.8 s for 5 s after the heal. |
| A zone can receive but not send | 2.4 s | Usual after 6 s. Up to 0.9 s for 10 s after the heal. |
| A zone loses power | 2.2 s | Usual after 6 s. |
| A zone gets 20 ms of delay | All but one of its primaries, and the oracle, have left within 8 s. | Within twice the usual after 11 s, but not for good: see below. |

The primaries had moved back within 48 s of each return. Each such round of moves takes p99 to 1 or 2 s for three seconds. The clients of a zone that was cut off or without power abandoned the transactions that had waited for 15 s.

In the slow zone's run, eight primaries were then moved into that zone and left it again, and p99 was 0.2 to 2.8 s from 14 s on. The rule that allowed this has been changed, but not measured at this size.

When all 12 gateways were killed, 20,000 sessions had logged in again and got their outcomes 2.9 s after the last gateway's return.

An earlier run at 36,000 statements/s had one machine that lost half of its processor time to other tenants. There up to 11% of the others' transactions were refused after a heal, and the shards with a member on that machine took up to 5.5 s to serve. In that run a machine's disk was capped at 200 operations a second: its primaries had left after 10 s, and p99 was back within twice the usual, then 0.4 s, after 14 s.

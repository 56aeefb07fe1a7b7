# Figures with the variants

These are of a build that had an early online placement, and [three patches](variants/README.md) which are not in the product: `faster-nodes`, `rewritten-admission` (which [now is](refusals.md)) and `bulk-and-far-calls`. [Benchmarks](../docs/benchmarks.md) and [scale](../docs/scale.md) have the product's.

## Benchmarks

Commit 9863beb2 beside Citus and earlier builds, with 8 shards of three replicas on ten cores. [Running benchmarks](../docs/bench.md) describes the workloads and their checks, which every run of Sluice passed. [Scale](../docs/scale.md) has 64 shards on separate machines.

Most runs are short, on virtual machines whose speed drifts. Compare only within a table, and read a ratio between 0.8 and 1.2 as a tie.

### The main job

**The target of three times Citus's rate at a p99 of 50 ms is missed.** Sluice held 12,000 statements a second in two runs of three. Citus held every rate that was tried, up to 7,000, so the ratio is 2 at most and may be much less. In a closed loop it is 1.8.

Each figure is one run's multi-shard p99 in ms, over 30 s with no fault. The single-shard p99 was under 50 ms in all, and nothing was refused.

| Statements/s offered | Sluice | 55ffa9f, the release before | 5634f6e, the first version | Citus |
| --- | --- | --- | --- | --- |
| 5,000 | | | | 24 |
| 6,000 | | | | 28; 25; 28 |
| 7,000 | | | | 29 |
| 8,000 | | | 29 | |
| 9,000 | | 176 | 70 | |
| 10,000 | | 65 | | |
| 12,000 | 61; 45; 38 | 69; 59; 68 | | |
| 14,000 | 47 | | | |
| 15,000 | 73 | | | |

| | Sluice | 55ffa9f | 5634f6e | Citus |
| --- | --- | --- | --- | --- |
| Closed loop, statements/s | 18,700; 23,000; 25,700 | 23,600; 23,200; 25,000 | 18,200 | 13,100; 13,600; 13,100 |
| Server µs a statement at 12,000/s | 620; 582; 564 | 635; 615; 619 | | |
| Peak gateway memory there, MiB | 426; 432; 430 | 436; 442; 432 | | |
| All processes' memory afterwards, GiB | 8.4; 8.7; 9.1 | 6.9; 8.0; 6.8 | 6.0 | |

The data fits in the shared buffers. Otherwise the [page guard](../docs/failover.md#the-page-guard) costs much more. Memory is the sum of proportional set sizes and page tables.

```sh
export PGSSLMODE=disable
taskset -c 0-9 sluice up --shards 8 --shared-buffers 512MB
bench() { taskset -c 10-15 sluice bench "$@" --threads 6; }
bench pellbrook --scale 0.03 --exports 1 --sessions 400 --warmup 4s --duration 8s
bench pellbrook --scale 0.03 --exports 1 --sessions 2500 --rate 12000 --warmup 5s --duration 30s
```

**With [0.5 ms added to every round trip](../docs/bench.md#network-delay-on-one-machine)** the closed loop ran at 20,450. At half of that the multi-shard p99 was 76 ms and the single-shard one 26, in one run of 40 s.

### Ten minutes with two kills

The full job has four exports, audits, and a gateway and a primary killed. **Its target of 18,750 statements a second is missed, and no rate has been seen to hold.**

| Statements/s offered | Single-shard p50, p99, ms | Multi-shard | Multi-shard late | Refused | Processor time lost to the host |
| --- | --- | --- | --- | --- | --- |
| 8,000, on 1510ea3f | 2.4, 137 | 13, 369 | 6.1% | 4,957 | 256 s |
| 10,000 | 2.7, 483 | 16, 852 | 5.7% | 10,914 | 122 s |

Other tenants disturbed both runs. At 8,000, nine of the ten worst stalls came while they took processor time, and the tenth was the primary's kill. At 10,000, one stall of 27 s made two thirds of the late. Its cause is not known, and the run would have missed without it. [The journal](ten-minutes.md) has other runs.

With the same data and exports, but for 60 s with no fault, Citus held 3,000 (28 ms), and 4,000 in one run of two (1,475 and 35 ms).

```sh
taskset -c 0-9 sluice up --shards 8 --shared-buffers 1GB
bench pellbrook --scale 0.125 --sessions 2500 --rate 10000 \
    --warmup 10s --duration 600s --kill-gateway 200s --kill-primary 400s
```

### Small workloads

A cell is the median of three runs in statements a second, with their range. **Sluice is slower than caab299 in every row.** That build had neither the [proof of a term](../docs/architecture.md#proof-of-a-term) nor the page guard.

| Closed loop | Sluice | caab299 | Citus | Over Citus |
| --- | --- | --- | --- | --- |
| `point` | 57,100 (55,800–61,400) | 70,400 (63,400–80,500) | 30,900 (30,700–32,700) | 1.8× |
| `write` | 20,400 (18,700–22,300) | 23,900 (20,300–25,400) | 15,300 (15,200–15,800) | 1.3× |
| `transfer --span 2` | 9,200 (8,980–10,100) | 9,860 (9,240–10,500) | 4,380 (4,370–4,470) | 2.1× |
| `transfer --span 8` | 9,060 (8,870–9,700) | 9,610 (9,320–10,200) | 6,090 (5,700–6,200) | 1.5× |
| `helpdesk --customers 5000` | 19,600 (18,400–21,200) | 22,600 (22,100–25,600) | 13,100 (13,000–13,100) | 1.5× |
| `point --sessions 1` | 2,040 (1,380–2,140) | 2,430 (2,270–2,500) | 2,210 (2,190–2,290) | 0.9× |
| `write --sessions 1` | 580 (470–732) | 876 (747–1,090) | 932 (927–972) | **0.6×** |

The target for writes, transfers and the helpdesk job is 2×. These had `--rows 200000` and 128 sessions for 4 s, or 6 s for the helpdesk and 2 s for one session. Two clusters ran at a time, on separate cores and one disk. In one such run 55ffa9f made 47,800 point reads a second, and 23,500 statements of the helpdesk job.

#### Other tools

Commit c448a6bb with 4 shards of one member, against Citus with 4 workers, at `READ COMMITTED` with the files in memory. Servers and clients shared 3 cores of an overloaded machine, which hurts Sluice more. These are medians of three alternating runs of 2 s, by [this method](slow-paths.md#a-third-pass).

| Transactions/s, Sluice / Citus | 1 client | 8 clients |
| --- | --- | --- |
| `pgbench -S` | 401 / 1,523 | 1,906 / 1,674 |
| `pgbench -N` | 100 / 280 | 454 / 430 |
| TPC-B | 40 / 146 | 97 / 216 |
| `oltp_read_write` | 13 / 52 | 66 / 133 |
| `oltp_insert`, with a serial key | 144 / 1,293 | 536 / 4,296 |

| Seconds | Sluice | Citus |
| --- | --- | --- |
| `pgbench -i -s 10` | 7.8 | 3.1 |
| Distributing a million rows | 10.2 | 3.4 |
| 200 partitions | 31 | 9.6 |
| `ADD COLUMN` | 0.212 | 0.009 |

### Failover

The longest time between two commits, as the median and the worst of three faults, by [the same benchmark](../docs/failover.md#how-long-it-takes) as for the other faults.

| The primary's | Sluice, s | 55ffa9f |
| --- | --- | --- |
| node is killed | 0.17, 0.17 | 0.80, 0.85 |
| PostgreSQL is killed | 0.19, 0.24 | 0.16, 0.22 |
| node is paused | 1.19, 1.26 | 1.07, 1.15 |
| role is moved by `sluice switch` | 0.21, 0.22 | 0.15, 0.34 |

### Method

- **The machine** has 32 virtual AMD EPYC cores, and PostgreSQL 15.18 on ext4 with `fsync` on. The systems took turns on fresh clusters, and the same client drove all.
- **Sluice** has two gateways, and default settings but for its shared buffers.
- **Citus** 13.6 has a coordinator and 8 workers, each with two standbys of which any one is synchronous. It runs in Linux's batch class, with Unix sockets between coordinator and workers, cached connections, `open_datasync`, and no `hot_standby` or JIT. It has 48 sessions wherever Sluice has more. Its audits see torn totals, which is not counted against it. To run it, add `--dsn` and `--server-pids`.

Not measured: the highest rates that Citus and 55ffa9f hold, ten minutes of any system but Sluice, and the helpdesk job in an open loop. Exports, COPY and logins were last measured on [earlier builds](earlier-figures.md#closed-loops).

## Scale

The [main job](../docs/bench.md#the-pellbrook-job) on separate machines: 64 shards of 3, 12 gateways, 20,000 sessions and 200 million rows, on 160 server cores. Every answer and invariant checked out in every run.

**The target of 150,000 statements/s with a p99 of 50 ms is missed.** Of that load the cluster served 146,700/s for ten minutes through two kills, and refused 1.5% of the transactions. Without [additive](../docs/hot-rows.md) balances it served 141,600/s, and refused or abandoned 4.3%. This network alone takes the p99 far past 50 ms.

### Method

Virtual machines with AMD EPYC cores: 14 of 8 cores for the members, and 12 of 4 for the gateways, three of which also had a meta node. The clients' six machines were over half idle. Of 45 machines of those sizes, the 13 slowest were given back unused. A batch of older ones had served only 108,000/s, on an earlier build.

PostgreSQL 15.18 on huge pages, TLS between nodes but not to clients, and `--max-backends 256 --shared-buffers 768MB --pg-setting wal_compression=lz4`. Each figure is from one run of `sluice bench pellbrook`, as in [bench](../docs/bench.md#several-machines), after 30 s of warm-up. [The journal](full-size.md#the-second-series) has the other runs.

The machines' speed changed from minute to minute. They talked through tunnels in user space, which with the kernel's threads took a quarter of the cores. A bare round trip took up to 2 ms when idle.

### Goodput

A refused or abandoned transaction is infinitely late: "never". The [network's share](../docs/bench.md#figures) is a p99 too, and includes queues before a gateway.

| 150,000/s offered for ten minutes | Additive (be8e81f9) | Not additive (2fdbfe19 with c4c039e1 and 48d69067, `--max-wal-mb 896`) |
| --- | --- | --- |
| Goodput, and for each core | 146,700; 917 | 141,600; 885 |
| Refused | 1.5% | 4.2% |
| Abandoned | none | 0.09% |
| Single-shard p50, p99 and the network's share, ms | 38, never, 166 | 39, never, 262 |
| Multi-shard | 141, never, 459 | 150, never, 664 |
| A multi-shard transaction's mean wait for rows, ms | 0.4 | 191 |
| Silent retries, and restarts that clients saw | 339,000; 2,400 | 460,000; 35,600 |
| Exports that finished, and that had to begin again | 1, 25 | 7, 7 |

- **Refusals come in bursts, although a quarter of the cores idle.** A gateway's sessions soon all wait for whichever shard is behind, as one is when its machine loses time to other tenants.
- **Each move of a primary ends the exports.** In the first run five primaries left machines that measured a fifth weaker than others, which no longer suffices. In the second, four left a disk that stalled, and eight moves evened the spread again.
- **Without the declaration the hottest sellers' rows do not keep up.** About 70 transactions a second were abandoned throughout. Goodput sank from 146,000 to 128,000/s, at the end beside a machine that had become weak. Its primaries [stayed](../docs/failover.md#placing-primaries), since long transactions were writing there.

A gateway was killed at three minutes, and a primary at six. Neither came back. Goodput in the first run, in thousands, second by second from just before: 145, 142, 145, 150 for the gateway, and 152, 144, 139, 144, 146, 151 for the primary.

### 280 shards

Each shard got 80 statements/s and 200 sessions for 45 s, at `--scale 0.02`, additive, with no exports or kills. About 47 members shared each machine of 8 cores, and eight gateways each of 3. The meta nodes had 3 cores each. It has not run on 1,000 machines.

| | 64 shards, 23 gateways (be8e81f9) | 280 shards, 100 gateways (86e2b0c0 with a1a1d678 and bd120fec) |
| --- | --- | --- |
| Members' machines, and how many lost a quarter of their time | 4, 0 | 18, 3 |
| Offered, and goodput | 5,120; 5,100 | 22,400; 22,397 |
| Per core that Sluice and PostgreSQL kept busy | 472 | 422 |
| Single-shard p50, p99 and the network's share, ms | 7, 72, 55 | 16, 154, 121 |
| Multi-shard | 34, 188, 143 | 58, 410, 352 |
| Beats a second | 6,400 | 24,600 |
| A single-shard transaction's mean wait for ticks and proofs, ms | 1.5 | 7.0 |

Nothing was refused or abandoned. 280 shards keep 89% of the goodput for each busy core, but **their p99 is over twice as high**. So is the network's share. The wait that grew most is that for the three meta nodes, which serve four times the beats. At so low a rate few wake-ups are shared, so do not size a cluster from these figures.

In a simulation of the real protocols, a transaction takes [as many messages and steps](growth.md#counts) at 280 shards as at 8.

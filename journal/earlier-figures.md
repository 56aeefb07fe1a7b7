# The figures of earlier builds

This was the manual's page of benchmarks up to 93b3aaab. [Benchmarks](../docs/benchmarks.md) has the current figures.

Release 0.2.0 beside Citus and beside 0.1.0 (388c4e5), and each later version beside the one before, with three replicas of everything unless a row says otherwise. [Running benchmarks](../docs/bench.md) describes the workloads and their checks, which every run of Sluice passed. [Scale](../docs/scale.md) has 64 shards on separate machines.

Most runs last seconds, on virtual machines whose speed drifts twofold. Compare only within a row, and read a ratio between 0.8 and 1.2 as a tie.

## The main job on bd67681b and 93b3aaab

**On ten cores the main job holds a p99 of 50 ms at 11,000 statements a second, narrowly.** The target is 18,750. That is one run of five minutes on bd67681b, with four exports, scale 0.125, and a gateway and a primary killed. The p99 was 25 ms for single-shard transactions and 49.7 for multi-shard ones. At 13,000 about 2% of the latter are late even without a fault.

With a third of the data, one export and no fault, it holds 14,000 in two runs of three. Nothing was refused or abandoned in any run.

| 14,000 statements/s offered, 60 s | 124336d6 | 93b3aaab, but for two fixes of `MERGE` |
| --- | --- | --- |
| multi-shard p99, ms | 47; 69; 49 | 150; 35; 35 |
| single-shard p99, ms | 22; 31; 22 | 64; 21; 21 |
| server CPU, µs a statement | 515; 550; 521 | 507; 490; 482 |
| seconds that the processors waited for their host | 0.3; 6.7; 0.4 | 24; 0.3; 0.3 |

- **It needs a quiet machine.** Both misses came while other tenants took processor time.
- **The data fits in the shared buffers.** Otherwise the [page guard](../docs/failover.md#the-page-guard) costs more.
- **The servers ran as root.** Without `CAP_SYS_NICE`, a gateway that serves alone gets less of a crowded machine.

The builds took turns on 32 virtual AMD EPYC cores, with PostgreSQL 15. Each run had a fresh cluster of 8 shards of 3 with two gateways.

```sh
export PGSSLMODE=disable
taskset -c 0-9 sluice up --shards 8 --shared-buffers 1GB
sale() { taskset -c 10-15 sluice bench pellbrook --threads 6 --sessions 2500 --warmup 8s "$@"; }

sale --scale 0.125 --exports 4 --rate 11000 --duration 300s --kill-gateway 100s --kill-primary 200s
sale --scale 0.04 --exports 1 --rate 14000 --duration 60s
```

## Since 0.2.0

Each answer now waits until a standby has [confirmed its primary](../docs/failover.md), which made Sluice slower than in the later sections. It has not been compared with Citus again.

| closed loop, statements a second | 0.2.0 | aaa7d39 | median |
| --- | --- | --- | --- |
| `pellbrook --scale 0.03 --exports 1 --sessions 400`, 20 s | 24,215; 28,152; 28,580 | 25,064; 24,309; 25,566 | −11% |
| `write --sessions 128 --rows 200000`, 8 s | 20,804; 21,328; 23,818 | 18,088; 17,430; 20,592 | −15% |
| `point --sessions 128 --rows 200000`, 8 s | 68,501; 76,258; 79,691 | 49,029; 51,332; 57,352 | −33% |
| `point --sessions 1 --rows 200000`, 4 s | 2,563; 2,385; 2,620 | 2,147; 1,980; 2,066 | −19% |

The builds took turns on an otherwise idle machine of 32 AMD EPYC cores, with PostgreSQL 15. Eight shards and two gateways had 10 cores, and `sluice bench` 4.

## Closed loops

A cell is the median of three alternating runs on one machine, with the other two in brackets. A ratio is that of neighbouring runs.

| work | Sluice, a second | Citus | over Citus | over 0.1.0 | target over Citus |
| --- | --- | --- | --- | --- | --- |
| main job, statements | 9,260 (8,340–10,400) | 4,010 (3,910–4,760) | 2.1× (1.9–2.6) | 1.6× (1.6–1.8) | |
| main job without replicas | 11,200 (10,800–11,800) | 5,610 (4,860–6,250) | 2.1× (1.8–2.2) | 1.0× (1.0–1.0) | 2×, barely met |
| helpdesk job, statements | 6,460 (5,850–9,300) | 3,780 (3,480–4,190) | 1.7× (1.7–2.2) | 1.1× (1.0–1.1) | 2×, **missed** |
| helpdesk job, open loop at a p99 of 50 ms | 5,000 (3,540–5,000) | 3,060 (2,880–3,100) | 1.6× (1.2–1.7) | | 2×, **missed** |
| point read, prepared | 48,800 (46,700–53,800) | 9,440 (8,860–10,200) | 5.3× (4.9–5.5) | 1.2× (1.1–1.2) | |
| point read, literal | 44,700 (43,000–50,400) | 8,360 (8,300–10,400) | 5.1× (4.9–5.4) | 1.1× (1.1–1.2) | |
| single-shard write | 2,600 (2,510–2,640) | 1,820 (1,710–1,960) | 1.4× (1.3–1.5) | 1.4× (1.4–1.4) | 2×, **missed** |
| 2-shard transfer | 1,880 (1,840–2,070) | 963 (849–1,170) | 2.1× (1.6–2.2) | 1.9× (1.3–2.2) | 2×, barely met |
| 8-shard transfer | 563 (526–637) | 317 (303–342) | 1.8× (1.7–1.9) | 1.9× (1.5–1.9) | 2×, **missed** |
| one client's writes | 265 (240–343) | 282 (260–293) | 1.0× (0.8–1.2) | 1.3× (0.9–1.3) | |
| insert with a serial column | 2,780 (2,380–2,790) | 4,240 (3,840–4,340) | **0.7×** (0.5–0.7) | **0.6×** (0.6–0.6) | |
| export, millions of rows | 6.9 (6.6–7.3) | | | 1.1× (1.0–1.1) | |
| COPY, thousands of rows | 550 (550–600) | | | 1.1× (1.0–1.2) | |
| login and one read | 1,480 (1,340–1,510) | | | 1.1× (1.0–1.1) | |

Sluice had more sessions than Citus, and so longer latencies. Serial values now come in order from shard 0, so a pipeline or a COPY that draws them also runs at half the speed of 0.1.0; see [the journal](sequences.md#a-second-pass). One client's point reads are [about 13% slower](keyed-path.md#interfaces-again).

## The main job at a p99 of 50 ms

**The target of three times Citus's rate at this p99 has not been shown.** In this comparison Sluice held the limit only in runs of ten seconds, and Citus at no rate that was tried. All runs here have scale 0.125 and ten cores.

On a machine shared with others, in alternation (505ae8f):

| | statements/s | multi-shard p99, ms |
| --- | --- | --- |
| Sluice, closed loop | 16,700; 15,800; 16,900 | 328; 340; 344 |
| Citus, closed loop | 7,040; 7,500; 7,950 | 139; 236; 137 |
| Sluice | 11,000 | 188; 100; 107 |
| | 14,000 | 283; 377; 274 |
| Citus | 3,000 | 172; 99; 61 |
| | 4,000 | 266; 199; 90 |

So the closed loop is 2.1× Citus's (2.1–2.4). On a quieter machine, in alternation with 0.1.0 (0b94e41), where other tenants took processor time from the last two rounds:

| | statements/s | multi-shard p99, ms |
| --- | --- | --- |
| Sluice, closed loop | 27,200; 16,600; 19,700 | 248; 332; 311 |
| 0.1.0, closed loop | 17,400; 12,900; 14,300 | 266; 418; 311 |
| Sluice | 17,000 | 54; over 1% refused; 143 |
| | 20,000 | 274; over 1% refused in the other two |
| 0.1.0 | 6,000 | 44; 47; 50 |
| | 8,000 | 46; 283; 115 |

That is 1.4× (1.3–1.6) in the closed loop, where the target is 2×. At scale 0.04, Sluice held the limit at 14,000 statements/s in three runs of three, with 35, 36 and 47 ms.

**Ten minutes at 14,500 statements/s missed the limit**, with checkpoints and audits: the p99 was 56 ms for single-shard transactions and 135 ms for multi-shard ones, and 0.01% were refused (505ae8f, on the quieter machine). The medians were 1.6 and 14 ms.

Against the first working version (5634f6e), at scale 0.02, the closed loop ran at 25,300, 23,700 and 25,700 statements/s, against 15,400, 16,700 and 17,500.

## Method

- **Sluice** has 8 shards and two gateways, on PostgreSQL 15.18 with `fsync` on. Its primaries [keep to a few cores](../docs/configuration.md) by themselves.
- **Citus** 13.2.2 has a coordinator and 8 workers on the same PostgreSQL, each with two standbys of which any one is synchronous. It runs in Linux's batch class, with Unix sockets between its nodes, cached connections, `commit_delay` 1500 and `open_datasync`. Its audits see torn totals, which is not counted against it.
- **Closed loops:** 7e5811b, on a machine of 8 AMD EPYC cores. The servers have 6 and the client 2, and the clusters that await their turn stay up. The main job has scale 0.012 and one export, and runs for 8 s with 300 sessions. The helpdesk has 5,000 customers, and runs for 6 s with 128, or 4 s for each step of a search. Reads, writes and transfers have 300,000 rows, and run for 4 s with 128. Citus has 48 sessions. Exports and COPY have one session and logins eight, for 2 s. The serial insert is `pgbench` with 48 clients for 4 s, whose answers are not checked.
- **At a p99:** ten cores of a 32-core AMD EPYC machine, and four more for the client. Each run has one export, 6 to 8 s of warm-up and 10 s. Sluice has 2,500 sessions, or 400 in a closed loop, and Citus 48.

```sh
export PGSSLMODE=disable
taskset -c 0-9 sluice up --shards 8 --shared-buffers 512MB
bench() { taskset -c 10-13 sluice bench "$1" --threads 4 --warmup 8s --duration 10s "${@:2}"; }

bench pellbrook --scale 0.125 --exports 1 --sessions 2500 --rate 14000
bench pellbrook --scale 0.125 --exports 1 --sessions 400
bench helpdesk --customers 5000        # and --search
bench point --sessions 128             # and --literal
bench write --sessions 128             # and --sessions 1
bench transfer --sessions 128 --span 2 # and --span 8
```

For Citus, add `--dsn` and `--server-pids`. Exports, COPY, logins and skewed transfers were last [compared with Citus](first-core-figures.md) on 0.1.0.

# The first core beside Citus

These were the manual's figures for 0.1.0, mostly without replicas. [Benchmarks](../docs/benchmarks.md) has the current ones. Exports, COPY, logins and skewed transfers have not been measured beside Citus since. A cell is the median of three runs, with the lowest and highest in brackets.

## Targets

| work | target | measured | verdict |
| --- | --- | --- | --- |
| main job, per busy core | 2× Citus | 1.9× in an open loop and 1.8× in a closed one, at a p99 of 50 ms | **missed** |
| point read, prepared, per busy core | 2× Citus | 4.0× | met |
| point read, literal, per busy core | 2× Citus | 3.5× | met |
| single-shard write, per busy core | 2× Citus | 1.5× | **missed** |
| 2-shard transfer, interactive, per busy core | 2× Citus | 1.6× | **missed** |
| 2-shard transfer, pipelined, per busy core | 2× Citus | 1.7× | **missed** |
| 8-shard transfer, interactive, per busy core | 2× Citus | 1.7× | **missed** |
| 8-shard transfer, pipelined, per busy core | 2× Citus | 1.8× | **missed** |
| skewed 8-shard transfers, 256 clients | 100× Citus | 112×, or 57× Citus with a short deadlock timeout | met only against its defaults |
| export, unordered | 2× Citus, first row within 50 ms | 11.7×, 6 ms at worst | met |
| export, ordered | 2× Citus, first row within 50 ms | 8.0×, 8 ms at worst | met |
| export, COPY | 2× Citus, first row within 50 ms | 10.5×, 5 ms at worst | met |
| COPY in | no slower than Citus | 1.5× | met |
| scatter aggregate | no slower than Citus | 1.9× | met |
| connection set-up | no slower than Citus | 8.6× | met |
| one client's latency | no worse than Citus | 1.11× as long for a single-shard write, and less for all else | a tie for writes, else met |

Sluice leaves more of its cores idle than Citus does, so its lead in transactions a second is smaller than its lead per busy core. What bounds writes is PostgreSQL's own work for a commit, which Citus's workers do too: see [the journal](commit.md#what-bounds-multi-shard-speed).

Of the further goals, 2× for connection set-up is met, and 4× for prepared point reads and 10 million rows a second for unordered exports are just reached. Half of plain PostgreSQL on the main job, 4× for literal reads, 3× for writes and transfers, 500× for skewed transfers, and 2× for COPY in and the aggregate are not.

## The main job

The Pellbrook job at scale 0.01, with its four exports running. p99 is the worse of the single-shard and the multi-shard figure, and a run holds if it is at most 50 ms.

| closed loop | sessions | statements/s | per busy core | p99, ms |
| --- | --- | --- | --- | --- |
| Sluice | 24 | 19,000 (15,600–20,500) | 2,390 (1,970–2,520) | 23.8 (22.5–28.2) |
| Sluice | 48 | 22,200 (19,800–23,200) | 2,550 (2,310–2,620) | 40.5 (39.9–45.1) |
| Sluice | 200 | 27,600 (27,300–31,300) | 2,880 (2,760–3,160) | 227 (182–260) |
| Sluice, `--replicas 3` | 48 | 11,100 (10,800–11,300) | 1,180 (1,140–1,190) | 80.9 (76.8–81.9) |
| Citus | 24 | 16,600 (16,400–17,100) | 1,450 (1,400–1,460) | 30.2 (28.7–31) |
| Citus | 48 | 16,000 (14,200–16,800) | 1,270 (1,220–1,400) | 66.6 (63.5–70.7) |
| PostgreSQL | 48 | 101,000 | 9,950 | 7.68 |

With three replicas, all 24 PostgreSQL servers share the 12 cores and the disk. Citus was not run with standbys.

In an open loop, Sluice had 2,000 sessions and Citus 48.

| open loop | statements/s offered | p99, ms | per busy core |
| --- | --- | --- | --- |
| Sluice | 14,000 | 35.3 (20.5–59.4), held 2 of 3 | 1,950 (1,950–2,610) |
| Sluice | 17,000 | 106 (48.6–131), held 1 of 3 | 2,120 (2,110–2,630) |
| Sluice | 20,000 | 147 (70.7–1,690), held 0 of 3 | 2,400 (2,100–2,590) |
| Citus | 10,000 | 48.6 (38.9–52.2), held 2 of 3 | 1,050 (974–1,100) |
| Citus | 12,000 | 270 (130–389), held 0 of 3 | 1,130 (1,090–1,140) |
| Citus | 14,000 | 958 (541–999), held 0 of 3 | 1,160 (1,140–1,260) |

Both are sensitive to a shared disk. While other jobs wrote to it, each held 12,000 in only one run of three.

![Goodput and latency of the main job on Sluice at 14,000 statements a second](first-core.svg)

Citus's set-up is the best of those tried, in one earlier closed-loop run each. Its audits see torn totals, which is not counted against it.

| Citus | sessions | statements/s | per busy core | p99, ms |
| --- | --- | --- | --- | --- |
| one coordinator | 16 | 9,980 | 1,020 | 63.5 |
| one coordinator | 24 | 13,200 | 1,190 | 37.9 |
| one coordinator | 32 | 12,300 | 1,140 | 69.6 |
| one coordinator | 64 | 13,300 | 1,180 | 114 |
| all nine nodes as coordinators | 27 | 11,500 | 1,080 | 60.9 |
| four PgBouncers of six backends | 200 | 8,260 | 798 | 125 |

### Against the first working version

Commit c51d828 against the tag `baseline`, alternately on an otherwise idle machine of the same kind, with 256 MB of shared buffers and 3 s of warm-up. All three runs are shown.

| main job | `baseline` | now |
| --- | --- | --- |
| 48 sessions: statements/s | 17,800, 18,300, 19,400 | 18,600, 23,900, 25,700 |
| server CPU a statement, µs | 522, 508, 480 | 471, 392, 365 |
| 15,000/s offered: p99, ms | 102, 74, 78 | 39, 37, 28 |
| 48 sessions, three replicas: statements/s | 11,100, 12,600, 13,800 | 14,800, 16,500, 14,900 |

The gain varies with the host. Repeated at 2f0e33f, the first row gave 17,400, 16,900 and 16,200 against 23,200, 17,800 and 17,300.

## Short transactions

Closed loops of 64 sessions, or 16 for the last two rows.

| transactions/s | Sluice | Citus | PostgreSQL | ratio |
| --- | --- | --- | --- | --- |
| point read, prepared | 72,400 (45,200–83,500) | 23,200 (22,400–31,200) | 157,000 | 3.12× |
| point read, literal | 71,000 (67,000–79,000) | 28,000 (27,900–31,200) | 173,000 | 2.53× |
| single-shard write | 6,600 (5,660–8,070) | 5,660 (5,610–5,810) | 20,900 | 1.17× |
| 2-shard transfer, interactive | 4,100 (4,050–5,090) | 3,420 (3,210–4,210) | 26,600 | 1.20× |
| 2-shard transfer, pipelined | 5,800 (5,700–6,590) | 4,090 (3,610–4,200) | 38,100 | 1.42× |
| 8-shard transfer, interactive | 1,450 (1,430–1,500) | 1,120 (1,090–1,220) | 14,200 | 1.30× |
| 8-shard transfer, pipelined | 1,680 (1,570–1,840) | 1,100 (1,050–1,100) | 23,000 | 1.53× |
| scatter aggregate | 4,240 (3,630–4,800) | 2,210 (1,980–2,610) | 11,100 | 1.92× |
| connection set-up | 3,120 (2,750–3,520) | 363 (357–486) | 1,140 | 8.59× |

| transactions/s per busy core | Sluice | Citus | PostgreSQL | ratio |
| --- | --- | --- | --- | --- |
| point read, prepared | 8,160 (6,820–9,950) | 2,020 (2,000–2,720) | 15,800 | 4.03× |
| point read, literal | 8,610 (8,000–9,490) | 2,430 (2,410–2,690) | 15,900 | 3.54× |
| single-shard write | 755 (725–912) | 508 (506–537) | 2,360 | 1.49× |
| 2-shard transfer, interactive | 487 (481–587) | 310 (293–389) | 3,070 | 1.57× |
| 2-shard transfer, pipelined | 614 (570–703) | 371 (332–385) | 4,820 | 1.66× |
| 8-shard transfer, interactive | 171 (166–173) | 98.4 (96.8–108) | 1,550 | 1.74× |
| 8-shard transfer, pipelined | 178 (168–200) | 97.8 (92.8–98.7) | 2,720 | 1.82× |
| scatter aggregate | 567 (539–665) | 201 (179–237) | 1,010 | 2.82× |
| connection set-up | 1,230 (1,050–1,450) | 35.4 (35.1–46.8) | 117 | 34.66× |

One client alone, for 1 s. Here a ratio above 1 is worse.

| median latency, ms | Sluice | Citus | PostgreSQL | ratio |
| --- | --- | --- | --- | --- |
| point read, prepared | 0.4 (0.37–0.42) | 0.46 (0.4–0.52) | 0.1 | 0.87× |
| point read, literal | 0.41 (0.4–0.43) | 0.53 (0.42–0.54) | 0.16 | 0.77× |
| single-shard write | 3.33 (2.88–3.42) | 3.01 (2.46–3.23) | 0.96 | 1.11× |
| 2-shard transfer, interactive | 3.94 (3.65–4.54) | 4.42 (4.16–5.25) | 0.89 | 0.89× |
| 2-shard transfer, pipelined | 2.82 (2.69–2.91) | 4 (3.74–4.29) | 0.5 | 0.70× |
| 8-shard transfer, interactive | 8.45 (7.23–9.09) | 10.6 (9.6–11.5) | 1.54 | 0.80× |
| 8-shard transfer, pipelined | 3.33 (2.66–3.58) | 8.96 (7.81–9.6) | 0.62 | 0.37× |
| scatter aggregate | 1.15 (1.15–1.38) | 1.22 (1.14–1.41) | 1.12 | 0.94× |
| connection set-up | 2.85 (2.46–2.91) | 20.7 (19.7–21) | 9.09 | 0.14× |

## Skewed transfers

256 clients move money across 8 shards in random order, on accounts drawn by Zipf 0.99. The tuned Citus has a `deadlock_timeout` of 50 ms, and looks for distributed deadlocks as often. The client restarts its victims.

| commits/s | Sluice | Citus | Citus, tuned | Sluice's p99, ms |
| --- | --- | --- | --- | --- |
| interactive | 516 (506–568) | 4.6 (1.8–5.8) | 9 (8.8–14.6) | 950 (934–1,160) |
| pipelined | 934 (934–965) | not run | 15.4 (11.6–20.4) | 1,750 (1,490–1,970) |

## Exports and loading

One client reads a table of a million rows, or loads batches of 100,000. The rate is the rows over the median time of one whole statement; for the slowest, a run held only one or two.

| million rows/s | Sluice | Citus | PostgreSQL | ratio |
| --- | --- | --- | --- | --- |
| export, unordered | 11.2 (11–11.8) | 0.961 (0.872–1.15) | 3.64 | 11.68× |
| export, ordered | 6.42 (6.03–8.07) | 0.803 (0.773–0.977) | 2.87 | 8.00× |
| export, COPY | 9.86 (8.8–11.1) | 0.939 (0.925–1.16) | 2.71 | 10.50× |
| COPY in | 1.36 (1.18–1.76) | 0.88 (0.835–1.11) | 0.986 | 1.54× |

| slowest first row, ms | Sluice | Citus | PostgreSQL |
| --- | --- | --- | --- |
| export, unordered | 4.6 (3.2–5.7) | 722 (692–754) | 1.1 |
| export, ordered | 5.1 (4.2–7.9) | 920 (731–1,000) | 1.1 |
| export, COPY | 5.3 (3.9–5.3) | 619 (462–627) | 1 |

[The journal](gaps.md) times about 85 other kinds of statement beside both.

## Method

- **Machine.** A virtual machine with 32 AMD EPYC cores, 125 GiB and one ext4 disk, on Linux. The servers ran on 12 cores and the client on 4 others. Other jobs used the remaining cores and the same disk.
- **Sluice.** Commit 22925f0, 8 shards with `--replicas 1` and two gateways, on PostgreSQL 15.18. Its primaries [keep to a few cores](../docs/configuration.md) by themselves. Citus's workers were left to Linux, and might gain from being pinned by hand.
- **Citus.** 13.2.2 on PostgreSQL 15.20, with one coordinator and 8 workers of one shard each. Its nodes talk over Unix sockets, and worker connections stay cached.
- **Settings.** 512 MB of shared buffers for each shard or Citus node (256 MB with three replicas), and 4 GB for the plain PostgreSQL 15.20. All have `fsync` and `synchronous_commit` on, SCRAM logins and no TLS for clients.
- **Runs.** All three systems stayed up and took turns. The data fits in memory. Runs this short say little about checkpoints and vacuum.
- **Busy cores** are the CPU time of all server processes, gateways and meta nodes included, over the run's length.

```sh
export PGSSLMODE=disable
taskset -c 0-11 sluice up --shards 8 --replicas 1 --shared-buffers 512MB --max-wal-mb 2048
bench() { taskset -c 12-15 sluice bench "$1" --threads 4 --warmup 1s --duration 3s "${@:2}"; }

bench pellbrook --warmup 2s --duration 5s --sessions 48
bench pellbrook --warmup 2s --duration 5s --sessions 2000 --rate 14000   # --chart draws it
bench point                    # and --literal
bench write
bench transfer --span 2        # and --span 8, --pipelined
bench transfer --span 8 --skew 0.99 --random-order --sessions 256 --warmup 3s --duration 5s
bench export --form plain --warmup 0s --duration 2s   # and ordered, copy
bench copy --warmup 0s --duration 2s
bench aggregate --sessions 16 --duration 2s
bench connect --sessions 16 --duration 2s
bench point --sessions 1 --warmup 200ms --duration 1s  # one client; likewise the others
```

For Citus and PostgreSQL, add `--dsn` and `--server-pids`.

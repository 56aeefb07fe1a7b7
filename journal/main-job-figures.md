# The main job's rate, against 55ffa9f

## The question

The beat, cheaper nodes and the gateway's shorter stalls had each been measured alone, and often beside a second cluster. What rate do they hold together? [Benchmarks](main-job-figures.md#the-manuals-figures-for-6faccf41) has the method. Each build ran its own client, and every check passed in every run, with nothing abandoned.

## Steps of 25 s

Each fresh cluster was warmed for 15 s, and for 5 s before each later rate. To save time, 55ffa9f skipped 12,000. A cell has the single-shard and multi-shard p99 in ms, then the servers' µs a statement. The last column is how long the machine's processors waited for its host's during the whole row. The rows are in the order of their runs.

| Build | 8,000 | 10,000 | 12,000 | 400 sessions, closed, 10 s | Waited, s |
| --- | --- | --- | --- | --- | --- |
| 55ffa9f | 17, 46; 763 | 22, 52; 701 | | 23,555/s; 383 | 0.4 |
| 40046c7c | 8, 22; 647 | 12, 31; 621 | 17, 41; 574 | 21,607/s; 407 | 0.6 |
| 55ffa9f | 37, 83; 896 | 21, 61; 690 | | 26,025/s; 348 | 78 |
| 40046c7c | 124, 279; 828 | 53, 126; 700 | 16, 40; 568 | 23,150/s; 374 | 258 |
| 55ffa9f | 1,927 refused; 874 | 75,499 refused; 1,583 | | 13,218/s; 658 | 280 |
| 40046c7c | 2,935 refused; 933 | 4,896 refused; 789 | 119, 258; 623 | 6,554/s; 1,357 | 133 |

The host was busy after the first pair, so those rows say little about the builds: one cluster missed 8,000 and then held 12,000.

## Two minutes

The processors waited under a second in each run, and nothing was refused.

| 12,000 statements/s offered, 120 s | 55ffa9f | 6faccf41 |
| --- | --- | --- |
| multi-shard p99, ms | 53; 65; 59 | 38; 46; 38 |
| single-shard p99, ms | 22; 27; 24 | 14; 18; 15 |
| multi-shard p50, ms | 13.6; 16.3; 14.2 | 9.2; 11.8; 10.6 |
| multi-shard p99.9, ms | 98; 131; 141 | 91; 108; 125 |
| goodput | 11,981; 11,970; 11,981 | 11,951; 11,930; 12,000 |
| server CPU, µs a statement | 609; 637; 616 | 550; 584; 561 |
| single-shard p50, ms | 1.4; 1.8; 1.5 | 1.2; 1.6; 1.3 |
| single-shard p99.9, ms | 46; 64; 71 | 42; 47; 44 |
| the shards' µs | 476; 499; 482 | 386; 421; 398 |
| the gateways' µs | 101; 105; 102 | 126; 129; 127 |
| the meta nodes' µs | 32; 32; 32 | 38; 34; 35 |
| silent retries | 459; 508; 453 | 447; 483; 457 |
| client restarts | 8; 7; 15 | 7; 5; 11 |
| peak gateway memory, MiB | 434; 431; 433 | 420; 422; 421 |

## What follows

- **At the same rate, the multi-shard p99 fell by a third and CPU by 9%.** Shards save 84 µs, and gateways spend 25 more.
- **The gain is not 12,000 over 7,000.** We expected 55ffa9f to fail badly at 12,000, and it missed by only 3 to 15 ms. Its p99 rises slowly with the rate, so a small change of machine moves its limit far. Neither build's limit was searched for over minutes.
- **The closed loop was slower in all three pairs,** by 8% in the quiet one. The cause was not looked for.
- **`link` is still the longest wait** of 45 to 65% of the late multi-shard transactions, and `durability` of 16 to 19%.

## The figures before

These gave the earlier figure of a little under 7,000, on another day, with the client on four cores.

| `pellbrook --scale 0.03 --exports 1` | 0.3.0 | 22b4a57 |
| --- | --- | --- |
| `--sessions 2500 --rate 7000`, 120 s: multi-shard p99, ms | 46; 43; 51 | 45; 52; 56 |
| The same: single-shard p99, ms | 16; 15; 18 | 16; 18; 20 |
| Then `--sessions 400`, 15 s: statements a second | 23,105; 25,799; 23,948 | 23,209; 21,972; 20,968 |

## Beside Citus again

A first search ran two clusters side by side, in steps of 20 s. The cells are multi-shard p99s in ms.

| | Closed loop | Open loops |
| --- | --- | --- |
| Citus | 10,100 | 4,000: 44; 5,000: 34, 39; 6,000: 52 |
| Citus, `commit_delay` 1500 | 10,300 | 4,000: 37; 5,000: 34, 76; 6,000: 70 |
| 5634f6e | 16,900 | 7,000: 48; 8,000: 46, 52; 9,000: 66 |
| 55ffa9f | 22,900 | 8,000: 328; 9,000: 59; 10,000: 61; 11,000: 112 |

So Citus got no `commit_delay`, though that had made its 8-shard transfers 20% faster. I chose the [final runs'](../docs/benchmarks.md) rates from this table, which was a mistake: alone, on another host, Citus was 30% faster and held every one. The ten-minute run at 10,000 is in [ten-minutes](ten-minutes.md).

## What the fixes of level 8 cost

They add heartbeats to every link, a cluster's tag to every id and a timestamp to every batch. The ticket sale ran on 8 shards of three on ten cores, with 2 gateways, 2,500 sessions, one export, `--scale 0.04` and 12,000 statements a second for 40 s. The two builds took turns on an otherwise idle virtual machine.

| | 90aa9339 | efa0efd5 |
| --- | --- | --- |
| Multi-shard p99, ms | 69; 64; 87 | 43; 82; 50.2 |
| Single-shard p99, ms | 30; 28; 39 | 20; 36; 23 |
| Server µs a statement | 624; 616; 640 | 591; 631; 601 |
| Seconds that the machine waited for its host | 0.5; 11; 34 | 0.5; 13; 0.4 |

No cost shows, and no gain either: the old build met the busier host. Only one run of the six held 50 ms, so 12,000 is at the edge on this machine.

The same ran at 10,000 a second for 60 s, with a gateway killed at 20 s and a primary at 40 s. Every answer and invariant checked out in all six runs, nothing was refused, and a new primary served after 0.4 to 0.7 s.

| | 90aa9339 | 880a7a56 |
| --- | --- | --- |
| Multi-shard p99, ms | 438; 152; 303 | 319; 705; 369 |
| Single-shard p99, ms | 152; 52; 105 | 97; 258; 131 |
| Server µs a statement | 622; 624; 635 | 636; 664; 643 |
| Seconds that the machine waited for its host | 0.4; 0.4; 1.4 | 0.4; 22; 0.4 |

The gateway's death costs more than the primary's: 0.7 to 2 s worth of late transactions against 0.2 to 0.4, mostly in admission and links. Nearly all late ones were on the gateway that was left. Here the new build took about 2% more processor time in its two undisturbed runs.

## The manual's figures for 6faccf41

**The main job holds a p99 of 50 ms at 12,000 statements a second on ten cores**, in three runs of three. The release before, 55ffa9f, misses it there in all three. Nothing was refused or abandoned. No higher rate was tried, and the target is 18,750.

| 12,000 statements/s offered, 120 s | 55ffa9f | 6faccf41 |
| --- | --- | --- |
| multi-shard p99, ms | 53; 65; 59 | 38; 46; 38 |
| single-shard p99, ms | 22; 27; 24 | 14; 18; 15 |
| multi-shard p50, ms | 13.6; 16.3; 14.2 | 9.2; 11.8; 10.6 |
| multi-shard p99.9, ms | 98; 131; 141 | 91; 108; 125 |
| goodput | 11,981; 11,970; 11,981 | 11,951; 11,930; 12,000 |
| server CPU, µs a statement | 609; 637; 616 | 550; 584; 561 |

- **It needs a quiet machine.** While other tenants took processor time, both builds missed the limit at 8,000, and at worst refused over 1%.
- **The closed loop got slower.** With 400 sessions for 10 s, 40046c7c ran at 21,607, 23,150 and 6,554 statements a second, against 55ffa9f's 23,555, 26,025 and 13,218. Only the first pair had a quiet machine.
- **The data fits in the shared buffers.** Otherwise the [page guard](../docs/failover.md#the-page-guard) costs much more.

The builds took turns on 32 virtual AMD EPYC cores, with PostgreSQL 15 on ext4. Each run had a fresh cluster of 8 shards of 3 with two gateways, and no fault.

```sh
export PGSSLMODE=disable
taskset -c 0-9 sluice up --shards 8 --shared-buffers 512MB
taskset -c 10-15 sluice bench pellbrook --threads 4 --scale 0.03 --exports 1 \
    --sessions 2500 --rate 12000 --warmup 15s --duration 120s
```

### Ten minutes with two kills

**With four exports, scale 0.125, and a gateway and a primary killed, no rate has been seen to hold.** This is one run of 3ac36cda at 8,000 statements a second, on the same kind of machine. Nothing was refused or abandoned.

| | p50, ms | p99 | p99.9 | Late |
| --- | --- | --- | --- | --- |
| single-shard | 3 | 35 | 145 | 0.42% |
| multi-shard | 12 | 93 | 356 | 4.16% |

Until the gateway's kill, 0.9% of the multi-shard transactions were late. That kill made 1.6 s worth of them late, and the primary's under 0.4 s. But about 5% were late for as long as one gateway served alone. Runs of 90 s at 12,000 missed by far, while other tenants took processor time. [The journal](warm-failover.md#the-whole-job) has them.

```sh
export PGSSLMODE=disable
taskset -c 0-9 sluice up --shards 8 --shared-buffers 1GB
taskset -c 10-15 sluice bench pellbrook --threads 4 --scale 0.125 --sessions 2500 \
    --rate 8000 --warmup 5s --duration 600s --kill-gateway 200s --kill-primary 400s
```

## Twenty shards, before and after patient clients

124336d6 and 93b3aaab, without its two fixes of `MERGE`, took three turns of 25 s at 30,000 statements a second, and then in a closed loop. The host took hundreds of seconds from the first two pairs, which refused work. In the third the multi-shard p99 was 77 and 59 ms, and the closed loop did 49,000 and 44,500. That pair suggested a loss of 9%, **which further runs refuted.** They had fresh clusters and closed loops of 22 s, and both builds of a pair had one seed.

| Statements a second, and cores that the host stole | 124336d6 | 6a0b8132 |
| --- | --- | --- |
| First pair | 32,000; 2.5 | 42,700; 0.05 |
| Second | 38,200; 0.75 | 44,300; 0.02 |
| Third, the only undisturbed one | 41,900; 0.02 | 47,800; 0 |

One build differs by 12% between undisturbed runs, so a single pair decides nothing, in either direction. The suspects then [took turns](variants/closed-loop-turns.patch) of a second on the newer build's three clusters, about 20 each. The standard error is about 500.

| As it is | No convoys | No patient epochs | No machine windows |
| --- | --- | --- | --- |
| 45,800 | 45,000 | 44,900 | 45,900 |

In every run 3.1 to 4 of the 26 cores were idle.

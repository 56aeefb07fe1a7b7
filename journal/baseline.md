# Baseline: what the first working version did

The baseline is commit `5634f6e5c90652d0ad267a90688d11f28a1629be`. It is the first at which the whole path ran and neither the tests nor the benchmark client hung. Before it, about one login in a thousand hung on a busy machine, which spoiled any run with thousands of sessions.

It was chosen from the history, and measured afterwards. Earlier commits were not run again, so "first" rests on that fix and not on a search.

Checked at this commit, below: the main job on 8 and on 64 shards with every invariant, the start of 64 shards, a 20-million-row export, `psql` and `pgbench`. `TestBoundary`, `TestRetryBoundary`, `TestSnapshots` and `TestSnapshotOutlastsPauses` passed there, run once. The benchmark client is built on pgx's connection layer. Not checked at it: the rest of the test suite, 100,000 reads against partial transactions, that check's failure without the snapshot logic, faults, and PostgreSQL 18.

## Method

One otherwise idle virtual machine with 32 AMD EPYC cores and PostgreSQL 15 ran both commits in turn, each run on a new cluster. Each commit's own program ran the servers with its defaults, and the later commit's `sluice bench` was the client for both, on loopback without TLS. The host had other tenants, and idle cores woke slowly.

The next four sections compare the baseline with `77c85fc`, 95 commits later. **Each figure in them is from one run**, so small differences mean nothing. "Never" means that more transactions were refused than the quantile allows.

## 8 shards of three members

Two gateways, with all servers pinned to 8 cores and the client to 8 others.

```sh
sluice bench pellbrook --scale 0.01 --sessions 2000 --rate 6000 --duration 60s
```

| | baseline | `77c85fc` |
| --- | --- | --- |
| answers and invariants | all held | all held |
| goodput, statements/s | 5,981 | about 5,900 |
| single-shard p50, p99, p99.9, ms | 3.5, 57, 121 | 3.5, 86, never |
| multi-shard p50, p99, p99.9, ms | 18, 139, 219 | 18, 211, never |
| server CPU a statement, µs | 1,036 | 1,021 |
| of which gateways, meta, shards | 144, 39, 853 | 151, 36, 833 |
| busy server cores | 6.2 | 6.0 |
| silent retries, client restarts | 272, 43 | 215, 60 |
| refused | 0 | 798 |
| exports finished | 128 | 128 |
| peak gateway memory, MiB | 161 | 157 |
| elections | 0 | 0 |

The later goodput was cut from the saved output, and is worked out from the goodput per core. Neither commit kept p99 within 50 ms. The later one refused 0.4% of the transactions with two cores idle on average, where the baseline served them all with a lower p99.

## 64 shards of three members

Twelve gateways, nothing pinned, and 20,000 sessions from two client processes. The job ran at `--scale 0.02` for 30 s, with 12,000 statements/s offered. In the later commit's run only, one gateway and one primary's node got `kill -9` at 15.9 s, so the columns are not like for like.

| | baseline, no fault | `77c85fc`, two kills |
| --- | --- | --- |
| `up --shards 64 --gateways 12`, s | 24 | 19 |
| answers and invariants | all held | all held |
| goodput, statements/s | 11,864 | 10,980 |
| single-shard p50, p99, p99.9, ms | 15, 184, 315 | 23, never, never |
| multi-shard p50, p99, p99.9, ms | 83, 479, 2,982 | 99, never, never |
| server CPU a statement, µs | 1,626 | 1,745 |
| of which gateways, meta, shards | 231, 29, 1,367 | 257, 26, 1,463 |
| busy server cores | 19.3 | 19.2 |
| silent retries, client restarts | 495, 953 | 382, 256 |
| refused | 0 | 15,418 |
| lost connections, lookups | 0, 0 | 1,666, 431 |
| exports finished, restarted | 36, 0 | 33, 3 |
| peak gateway memory, MiB | 182 | 193 |
| elections, from the terms in `status` | 0 | 1 |

Both kept up with the rate while nothing failed, but neither within 50 ms. A second's p99 was 52 to 446 ms at the baseline, and 53 to 426 ms before the kills. No lower rate was tried. The machine's cores waited for the host's for 257 and 166 s in all, against 5 and 8 s in the pinned runs, so some of this latency is the host's.

Around the kills, by each second from 0:

| second | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 | 23 | 24 | 25 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| goodput | 11,081 | 12,065 | 8,795 | 5,840 | 4,403 | 5,591 | 7,633 | 13,972 | 9,924 | 10,806 | 11,188 | 12,047 |
| p99, ms | 248 | 295 | 4,194 | 4,784 | never | never | never | never | never | never | 229 | 115 |

Losing one shard in 64 and one session in 12 cost up to 63% of the goodput, and the dip lasted 8 s. That is far more than those shares explain. The cause was not isolated. The 1,666 logins at once and the refusals by admission are guesses.

## An export of 20 million rows

Eight shards of one member and one gateway, nothing pinned. `sluice bench export --rows 20000000` read the table in a loop for 16 s, and found every row once.

| | baseline, plain | `77c85fc`, plain | baseline, ordered | `77c85fc`, ordered |
| --- | --- | --- | --- | --- |
| slowest first row, ms | 4.4 | 10.2 | 6.2 | 6.2 |
| million rows a second | 8.2 | 7.7 | 4.5 | 5.6 |
| gateway memory every 2 s, MiB | 172 to 187 | 154 to 218 | 173 | 154 to 155 |

The same gateway had just loaded the table. Its memory ended lower than it began in both plain runs, while each export moved about 2 GB. Beside the main job, the slowest first row of an export took 146 and 155 ms on 8 shards, and 231 and 295 ms on 64.

## psql and pgbench

On the 8-shard cluster, `pgbench -i -s 4` loaded its tables and `psql` distributed all four. Four clients then ran the default script for 2 s in each mode, with `--max-tries 1000`. No transaction failed, and the sums of the history, the accounts and the branches agreed.

| transactions/s | simple | extended | prepared |
| --- | --- | --- | --- |
| baseline | 315 | 339 | 367 |
| `77c85fc` | 260 | 272 | 287 |

The later commit was about a fifth slower in all three. Four clients on four branch rows measure contention, and these runs are too short to settle it.

## Closed loops, three runs each

A second machine of the same kind alternated the baseline with `376af56`. Eight shards and two gateways were pinned to 8 cores, and the client to 8 others. The main job had 200 sessions at `--scale 0.01`, with its exports, for 6 s. Point reads and interactive 8-shard transfers had 200,000 rows, one member a shard and the default sessions, for 4 s. Each had 2 s of warm-up. Figures are in the order of the runs, and every answer checked out.

| | | statements/s | server CPU a statement, µs | p99 single-shard, ms | p99 multi-shard, ms |
| --- | --- | --- | --- | --- | --- |
| main job, one member | baseline | 12,127, 14,782, 13,963 | 542, 438, 473 | 135, 104, 109 | 319, 270, 287 |
| | `376af56` | 12,238, 14,998, 14,563 | 530, 431, 444 | 114, 94, 100 | 492, 291, 274 |
| main job, three members | baseline | 8,777, 11,464, 9,829 | 779, 585, 704 | 174, 137, 154 | 524, 340, 414 |
| | `376af56` | 9,898, 10,747, 12,265 | 685, 630, 548 | 137, 130, 114 | 315, 762, 1,065 |
| point reads | baseline | 34,526, 39,494, 38,191 | 167, 146, 152 | 6.0, 5.4, 5.5 | |
| | `376af56` | 34,686, 36,777, 36,797 | 158, 148, 149 | 6.1, 5.6, 5.6 | |
| 8-shard transfers | baseline | 7,104, 8,176, 7,680 | 897, 758, 809 | | 122, 101, 113 |
| | `376af56` | 6,818, 7,448, 7,360 | 919, 833, 835 | | 98, 96, 94 |

The baseline's first runs of the job refused 23 and 32 transactions. No other run refused any.

**Goodput has not measurably changed since the baseline.** The medians moved by +4%, +9%, -4% and -4%, and each lies inside the baseline's range. Transfers were slower in all three pairs, but with a lower p99 and under half the client restarts (23 to 25, against 54 to 57). With three members, the job's multi-shard p99 was about twice as high or more in two runs of three. These closed loops are over the 50 ms limit, so they give capacity and not the job's goodput within it.

# Contention and overload on 388c4e5

The figures that the first release gave, kept to compare with. Its rules are in [contention](contention.md), [hot-rows](hot-rows.md) and [admission](admission.md), and what replaced them in [attempt](attempt.md).

These are short runs of `sluice bench` on PostgreSQL 15, with every answer checked. Like runs differed by up to 30%. There were two set-ups:

- **Large:** a 32-core virtual machine with nothing else in it, though its host had other tenants. The servers had 24 cores and the client 8, with two gateways.
- **Small:** 2 to 6 cores of a busy machine, and 4 shards of one member.

## Retry storms

Large, with 8 shards of one member. `overload --rows 200000 --contested K` sends pipelined 8-shard transfers. The peak is the better of two closed loops of 128 sessions, about 3,000 commits a second. The other rows are single runs of 5 s with `--sessions 8000` and `--rate 75000` or `250000`.

| K, and retries for each commit when retrying blindly at 64 sessions | offered | goodput, of the peak | attempts a commit | longest admitted |
| --- | --- | --- | --- | --- |
| 10,000, 4% | 3 times | 87% | 1.08 | 0.6 s |
| | 10 times | 73% | 1.01 | 0.8 s |
| | 3 times, blind retry | 8% | 4.1 | given up after 6.6 s |
| 1,400, 24% | 3 times | 93% | 1.01 | 0.9 s |
| | 10 times | 84% | 1.01 | 1.6 s |
| | 3 times, blind retry | 8% | 3.7 | given up after 6.4 s |

**The aim of 90% is missed in three of the four.** At 10 times, refusals take about 4 of the 19 busy cores, which gateways here share with shards. Blind retry is [this patch](variants/blind-retry.patch), which has no turns and no admission.

## A step in load

Large, with 4 shards of three. `overload --span 2 --sessions 8000 --surge 30 --surge-from 2s --surge-until 12s --kill-primary 7s` goes from 10% to 300% of a closed loop's 9,400 commits a second. Goodput was 80 to 102% of that outside the first second and the failover, and latency was back to normal a second after the surge.

**The aim of 250 ms for admitted transactions is missed.** Their median was 54 ms and their p99 1.2 s, as was that of refusals. Nothing is refused in an overload's first second, and at this rate all sessions are waiting before it ends. With 19,500 sessions, in a run that the host disturbed, p99 was 4.1 s.

## Exports

Large, with 8 shards of one member. `pellbrook --export-rate 0` ran at 60% of a closed loop's rate, 26,900 statements a second, with one stalled reader beside it. Two runs of 7 s:

| | p99 on one shard | on several | rows a second for each export |
| --- | --- | --- | --- |
| No exports | 9.0, 9.0 ms | 21, 20 ms | |
| Four at full speed | 15.5, 14.1 ms | 36, 31 ms | about 390,000 |

**That is 1.5 to 1.7 times, against an aim of 1.5.** The bound is the gateway's few threads: with more it was 1.2 to 1.3 times, for [more processor time](admission.md#exports-on-cores-enough). With the servers on only 3 cores, the exports fill them and p99 rises about sixfold.

## Commits in flight

`go test ./test/load -long -delay 50ms -shards 8 -sessions 4000` delays every link to a shard node by 50 ms each way, and kills a gateway and then a primary. All its processes shared the large machine's 32 cores.

Up to 1,812 transactions were prepared at once, 329 of them on one shard. With `-span 8 -sessions 3000` it was 1,825 and 351. A shard refuses new writers at 768 commits in flight. Sampled every 100 ms, none was in doubt after the gateway's death, or once the new primary served. On the small set-up that took 0.2 s.

**Several thousand commits in flight were not reached.** The first run made 1,750 commits a second, so about 800 were in flight, and admission turned the rest away.

## On the small set-up

| `sluice bench ...` | result |
| --- | --- |
| `stall --stalled 19000 --kilobytes 0`, one gateway, TLS | 18.0 KiB for each idle session, once the gateway has been quiet for about 10 s. Up to 30 KiB before that, or while other sessions keep it busy. |
| `stall --stalled 10000`, one gateway | At most 438 MiB in two runs, resuming included, and `early_flushes` 0. Only 6,700 and 9,100 had stalled within the 30 s, with the gateway busy writing to a shared disk. Other readers had a p99 of 108 and 45 ms, and none was refused. They got very little in the first seconds. |
| `hotrow --sessions 1000`, and `--pipelined` | 86 to 145% of the rate of 4 sessions in six pairs of runs, with no errors. One earlier pair gave 66%. |
| `deadlock` | One victim each time, within 4 ms. |
| `connect --sessions 10000` from two processes, beside 300 transfers a second | All 10,000 logged in, with TLS, within 12 s, and no link broke. No transfer was refused. Their p99 was 600 ms in the worst second. |
| `hotrow --sessions 4 --export 300s --rows 1000000` | 1,084 updates a second over the five minutes, the same as without the export. |
| The same with `--rows 200000 --fetch 100 --read-committed`, a cursor | 1,582 a second, against 1,437 without it. A cursor at `REPEATABLE READ` cuts the rate fivefold by the end. |
| `pellbrook --exports 0 --sessions 2000`, 3 cores | No refusals. A mean of 680 ms, and a p99 of 1,040 ms. |
| `pellbrook --exports 0 --rate 2400`, with one shard's PostgreSQL frozen for 0.7 s | No refusals. |


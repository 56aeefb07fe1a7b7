# Beside Citus, and the final figures

## The question

What is the highest rate of the main job that holds its p99, for the first version, the last release, this build and a tuned Citus? The goal was 3.5 times Citus. [Benchmarks](../docs/benchmarks.md) has the method.

**The search did not answer it.** The host's speed changed more than the systems differ. The first turns, in which the host was slow for both and worse for Citus, give 1.5 in a closed loop and 1.6 at the p99. Nothing here comes near 3.5.

## Tuning Citus

Citus 13.6.0 ran on the same PostgreSQL 15.18. Each setting got two closed loops of 4 s at scale 0.003, on eight cores that the client and other work shared.

| Change | Statements/s | µs a statement |
| --- | --- | --- |
| None: 48 sessions, `open_datasync`, two cached connections for each worker | 4,078; 4,664 | 1,365; 1,196 |
| No binary protocol | 4,612; 4,319 | 1,203; 1,297 |
| Generic plans forced | 4,585; 3,570 | 1,342; 1,252 |
| `commit_delay` 1500 | 4,116; 3,916 | 1,456; 1,214 |
| One connection for each worker | 4,683; 3,073 | 1,243; 1,321 |
| `fdatasync` | 4,409; 4,655 | 1,327; 1,320 |
| 24 sessions, once | 2,524 | 1,590 |
| 96 sessions, once | 2,618 | 1,352 |

No change gained more than like runs differ, so the first row stayed. Standbys had no `hot_standby`, and the client logged in without a password. Workers had 1 GB of buffers, as shards did, and were not pinned.

## Every run

Each turn had a fresh cluster, since one takes 9.5 GB of disk. A closed loop of 5 s gave the first rate, and runs of 20 s then stepped up after a run that held and down after a miss. All had this build's client, and no check failed. "Stolen" is over the 16 cores of the servers and the client, in the 30 s or so that an open loop took with its preparation. The last column is how busy other work kept the other 16.

| Time | System | Work | Goodput | Single-shard p99, ms | Multi-shard | Held | µs a statement | Stolen, s | Others, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12:12 | c95abcc1 | sale, closed | 9,963 | 252 | 573 |  | 881 | 1.6 | 95 |
| 12:12 | c95abcc1 | sale at 5,000 | 5,023 | 67 | 125 | no | 1,055 | 1.4 | 98 |
| 12:13 | c95abcc1 | sale at 4,200 | 4,209 | 77 | 162 | no | 1,251 | 2.1 | 99 |
| 12:13 | c95abcc1 | sale at 3,200 | 3,176 | 16 | 42 | yes | 1,431 | 0.6 | 94 |
| 12:14 | c95abcc1 | sale at 3,600 | 3,598 | 14 | 33 | yes | 1,360 | 0.9 | 90 |
| 12:14 | c95abcc1 | helpdesk | 12,402 | 93 | 109 |  | 710 | 0.1 | 81 |
| 12:14 | c95abcc1 | point | 37,734 | 11 |  |  | 224 | 0.8 | 95 |
| 12:14 | c95abcc1 | write | 11,201 | 62 |  |  | 780 | 0.4 | 89 |
| 12:14 | c95abcc1 | transfer | 5,124 |  | 94 |  | 1,669 | 0.5 | 84 |
| 12:15 | Citus | sale, closed | 6,533 | 37 | 150 |  | 1,441 | 2.5 | 98 |
| 12:16 | Citus | sale at 3,900 | 3,831 | 34 | 126 | no | 1,739 | 20.0 | 98 |
| 12:16 | Citus | sale at 3,300 | 3,294 | 124 | 260 | no | 1,575 | 38.5 | 98 |
| 12:17 | Citus | sale at 2,500 | 2,490 | 14 | 58 | no | 1,889 | 7.5 | 96 |
| 12:17 | Citus | sale at 2,300 | 2,323 | 7 | 28 | yes | 1,556 | 3.8 | 97 |
| 12:17 | Citus | helpdesk | 7,365 | 40 | 95 |  | 1,301 | 0.8 | 96 |
| 12:17 | Citus | point | 14,688 | 10 |  |  | 640 | 1.9 | 98 |
| 12:17 | Citus | write | 7,912 | 38 |  |  | 1,095 | 1.2 | 97 |
| 12:18 | Citus | transfer | 2,900 |  | 59 |  | 2,802 | 2.8 | 95 |
| 12:19 | 90aa9339 | sale, closed | 8,207 | 274 | 516 |  | 1,025 | 4.2 | 92 |
| 12:20 | 90aa9339 | sale at 4,100 | 4,051 | 57 | 137 | no | 1,260 | 5.2 | 90 |
| 12:20 | 90aa9339 | sale at 3,500 | 3,497 | 66 | 130 | no | 1,389 | 5.0 | 90 |
| 12:21 | 90aa9339 | sale at 3,000 | 3,024 | 42 | 99 | no | 1,733 | 13.4 | 85 |
| 12:22 | 5634f6e | sale, closed | 8,840 | 303 | 1,262 |  | 885 | 3.9 | 89 |
| 12:22 | 5634f6e | sale at 4,400 | 4,486 | 71 | 168 | no | 1,475 | 19.1 | 89 |
| 12:23 | 5634f6e | sale at 3,300 | 3,299 | 52 | 125 | no | 1,754 | 17.3 | 89 |
| 12:23 | 5634f6e | sale at 2,800 | 2,806 | 13 | 38 | yes | 1,800 | 6.1 | 82 |
| 12:24 | c95abcc1 | sale, closed | 22,702 | 225 | 303 |  | 356 | 0.0 | 84 |
| 12:25 | c95abcc1 | sale at 3,600 | 3,632 | 6 | 15 | yes | 830 | 0.0 | 90 |
| 12:25 | c95abcc1 | sale at 4,700 | 4,620 | 8 | 19 | yes | 876 | 0.1 | 89 |
| 12:26 | c95abcc1 | sale at 6,100 | 6,035 | 16 | 35 | yes | 783 | 0.1 | 67 |
| 12:26 | c95abcc1 | sale at 6,800 | 6,809 | 11 | 27 | yes | 818 | 0.1 | 57 |
| 12:26 | c95abcc1 | helpdesk | 14,781 | 100 | 122 |  | 585 | 0.0 | 68 |
| 12:26 | c95abcc1 | point | 66,776 | 7 |  |  | 126 | 0.0 | 65 |
| 12:26 | c95abcc1 | write | 15,997 | 53 |  |  | 532 | 0.1 | 64 |
| 12:26 | c95abcc1 | transfer | 7,347 |  | 87 |  | 1,135 | 0.1 | 61 |
| 12:27 | Citus | sale, closed | 4,234 | 68 | 256 |  | 1,714 | 53.1 | 99 |
| 12:28 | Citus | sale at 2,300 | 1,902 | never | never | no | 2,944 | 231.3 | 95 |
| 12:29 | Citus | sale at 1,700 | 1,718 | 215 | 504 | no | 3,288 | 231.0 | 89 |
| 12:29 | Citus | sale at 1,300 | 1,370 | 1,851 | 2,294 | no | 3,980 | 279.0 | 97 |
| 12:30 | Citus | sale at 1,300, 80 sessions | 1,314 | 139 | 496 | no | 4,092 | 235.8 | 71 |

Citus's export also missed its pace in both closed loops and in the whole second turn, which was cut off before the short workloads.

- **In the first turns, Sluice held 3,600, 5634f6e 2,800, Citus 2,300, and 90aa9339 nothing down to 3,000.** That order is not established: the last three lost more time to the host.
- **Stolen time does not show all of the drift.** The same build's closed loop cost 881 µs a statement and then 356, with under 2 s stolen. Neighbours on the same physical cores and caches are my guess.
- **Pairing Sluice's second turn with Citus's first would give 3.0 and 3.5. That would be false:** by the same pairing Sluice is 2.3 times itself.
- **Turns of three minutes were the mistake.** The host changes within one. Keep all clusters up and alternate every run, on a machine that does nothing else.
- The second search started from the first's result, and ran out of time while still climbing.

## On a machine without other work

Latencies are p50, p99 and p99.9 in ms. "Never" means that too many were refused.

### Ten minutes with two kills, 0496809a

At 11,000 offered, goodput was 10,577, with medians of 15 and 43 ms and no p99. It refused 128,518 transactions and abandoned none, with 3,672 silent retries and 96 restarts. A statement took 746 µs, a gateway 407 MiB at most, and the failover 1.6 s. No check failed.

The host stole 1,096 s in 708. Stalls of 40 to 70 s began at 0, 87, 150, 319, 374, 433 and 491 s, mostly in admission and links, and on all shards alike. The gateway's kill at 200 s was followed by only 2.6 s worth of late transactions. So the host is the likely cause, but **no run shows that this build holds 11,000.** There was no time for another.

### Twenty shards, c95abcc1

| Offered | Goodput | Single-shard | Multi-shard | µs | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| closed, 1,000 sessions, 15 s | 40,871 | 18, 274, 496 | 73, 479, 6,950 | 538 | 2 |
| 27,000, 60 s | 26,987 | 7, 44, 82 | 25, 91, 172 | 684 | 18 |
| 22,000, 120 s | 21,942 | 6, 25, 37 | 20, 41, 61 | 774 | 11 |
| 48,750, 20 s | 44,268 | 42, never | 114, never | 523 | 1 |

The last refused 42,476 transactions and abandoned 7.

### Sixty-four shards, closed loops of 20 s just after the load

| Build | Goodput | Single-shard | Multi-shard | µs | Refused | Memory, GiB | Stolen, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5634f6e | 28,057 | 35, never | 211, never | 858 | 8,030 | 33 | 6 |
| c95abcc1 | 23,086 | 22, 844, 2,100 | 238, 3,930, 15,200 | 1,003 | 0 | 37 | 4 |
| 5634f6e | 25,018 | 36, never | 250, never | 920 | 9,205 | 29 | 47 |
| c95abcc1 | 22,282 | 18, 958, 2,020 | 246, 2,560, 15,500 | 1,030 | 0 | 38 | 3 |
| 5634f6e | 26,713 | 35, never | 242, never | 878 | 10,678 | 29 | 4 |
| c95abcc1 | 21,599 | 20, 967, 2,200 | 248, 1,570, 12,500 | 1,068 | 0 | 39 | 2 |

That is 0.83 times the first version, where the goal was 1.5. One multi-shard transaction in a thousand takes over 12 s.

### Beside 90aa9339

The two ran at once, and swapped halves for the second run. The host stole under 2 s, 533 s and 75 s. The manual has the rates. These are the servers' µs a statement, and the rest.

| | 90aa9339 | 0496809a |
| --- | --- | --- |
| `helpdesk` | 420; 845; 523 | 432; 704; 524 |
| `point` | 135; 237; 151 | 158; 243; 177 |
| `write` | 456; 790; 476 | 425; 652; 449 |
| `transfer` | 951; 1,280; 1,060 | 979; 1,396; 1,001 |
| `transfer --span 8` | 740; 1,173; 955 | 858; 1,139; 961 |
| One client's point reads a second | 1,781; 732; 1,171 | 1,688; 490; 1,236 |
| Peak gateway memory, MiB | 344; 322; 320 | 302; 327; 277 |

The failover and memory are of the sale at scale 0.01, for 10 s with a primary killed. Memory is the proportional set size of all the cluster's processes. The helpdesk job has gained nothing, and writes perhaps 8%. The host stole 25, 20 and 12 s from the three runs of the feed's top rate, so that is a lower bound.

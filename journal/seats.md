# Seats: a busy gateway gets processors of its own

## How we knew

In the main job, at two thirds of the closed loop's rate, a gateway ran for 135 µs a statement and its threads waited 550 to 1,350 µs for a processor. It had grown to a thread for every core. The rule from [cores](cores.md) gave it a thread for each that was running or waiting, and each new thread waited too.

The cause is Linux's automatic grouping, which is on by default outside cgroups. Each session is scheduled as one group, and PostgreSQL makes every backend a session. So a gateway weighs as much as one backend, and its threads divide that weight. `nice` counts only within a group, which is why priorities had seemed to do nothing.

## What was tried

Five shards of three and one gateway on 6 cores of a slow virtual machine, at 7,000 statements/s with an export, which is near its limit. Three runs each, in turn, with [switches](variants/gateway-turns.patch) and `taskset`.

| The gateway has | µs running | µs waiting | The shards' µs | Multi-shard median, ms |
| --- | --- | --- | --- | --- |
| Threads for running and waiting, as it was | 129 to 142 | 547 to 628 | 539 to 575 | 37, 58, 64 |
| One thread, anywhere | 96 to 117 | 63 to 83 | 523 to 652 | 107, 139, 303 |
| That, outside the batch class, with short slices | 96 to 117 | 41 to 53 | 531 to 594 | 158, 170, 307 |
| Two such threads | 113 to 118 | 152 to 177 | 505 to 573 | 37, 40, 75 |
| One thread, kept on one core | 102 to 112 | 70 to 107 | 524 to 560 | 28, 39, 43 |
| **One thread, on a core that shards may not use** | 104 to 108 | 13 to 15 | 509 to 519 | 25, 43, 49 |

Raising the group's weight, through `/proc/self/autogroup`, does work. Beside a like gateway on the same cluster, with two threads each, it cut the multi-shard p99 from 279 and 696 ms to 109 and 145. But a statement then cost 40% more, since a thread that never waits never finds a batch. It also needs root. It was left out then, and is now [given for several threads](real-shape.md#the-lone-gateway).

## The design

- **Claims.** On a machine that is filling up, a gateway claims a processor for each thread that it keeps busy. A claim is an abstract Unix socket, so it needs no file or agreement, and ends with its process. Nests keep off claimed processors. Standbys, checkpoints and long statements may still use them.
- **Thrift.** The first version took seats and gained little, because the gateways soon had two threads, and two cost 30 to 40% more than one: each goroutine that becomes ready wakes the other thread. That extra cost then made one thread look too little. So a seated gateway is slow to add a thread, and now and then tries to do with one less, ever more seldom if that fails.
- **When a thread is full.** Two rules failed. Running plus waiting always exceeded one, even on a seat; probably Go's monitor thread waits there too. And running alone says little, because batches shrink until they fill 80 to 90% of a thread. With both, a trace showed the gateway flipping between one thread and two. Now it adds one when goroutines have queued for over 2 ms, or it has not paused at all, for 0.4 s. That delay is about 50 µs in the open loop, and 350 in a closed one.
- **Spare threads.** Thrift made checkouts late once a gateway needed over one thread. It now [gives way while the machine has room](ten-minutes.md). Seats and thrift were [measured on other shapes](fixed-costs.md#nests-seats-thrift-and-lanes) too.
- **Small machines.** With two gateways on 6 cores, seats that were half idle cost 5 to 10% of a closed loop. A seat may now leave at most 7% of the machine idle.

## What it gains

Eight shards of three and two gateways on ten cores, at scale 0.04, with 2,500 sessions and an export. Two builds ran at the same time on two halves of one machine, and changed sides. The host was shared, and took up to a seventh of the time.

| | Gateways' µs: before | after | Multi-shard p99, ms: before | after |
| --- | --- | --- | --- | --- |
| Seats without thrift, 14,000/s, six pairs | 152 to 160 | 121 to 139 | 44 to 107 | 51 to 262 |
| With thrift and fewer collections, 11,000 or 12,500/s on a slower host, six pairs | 144 to 176 | 102 to 155 | 77 to over 1% refused | 100 to over 1% refused |
| The closed loop, one pair of each | 102, 104 | 75, 94 | | |
| Seats alone, all else alike, 16,000 or 17,600/s on a quiet host, six pairs | 110 to 131 | 96 to 118 | 52, 158, 104, 71, 53, 48 | 61, 75, 112, 71, 50, 49 |
| Then the rule by queueing alone, 15,500 or 17,000/s, six pairs | 97 to 113 | 95 to 103 | 70, 129, 100, 50, 54, 51 | 55, 67, 78, 48, 39, 60 |

The gateways' time fell in every pair. The shards' rose by 2 to 5% with seats, so the cluster as a whole saves only 2 to 4%. **Seats did not shorten the tail by themselves**, and while a gateway still flipped between one thread and two they mostly lengthened it. Only the last rule shortened it, in five pairs of six.

A gateway still costs 95 to 100 µs there in the open loop and 74 in a closed one, a fifth of the whole. [Half of that is the kernel's](keyed-path.md#a-second-pass-counting).

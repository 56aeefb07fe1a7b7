# Cores: a node keeps to as few as it needs

## How we knew

One client doing point reads kept a whole core "busy", at 750 µs for each read, while 1,000 clients cost 84 µs each. A profile of a write run showed the processors 39% idle, and yet the processes were charged for 80% of the time. The gap is the time that a halted virtual processor takes to wake, which Linux bills to the woken process. The sender pays too: 7% of all samples were in sending that interrupt.

Linux sends a woken process to an idle core whenever there is one. Go starts another thread whenever a goroutine becomes ready. Both are right for long work, and wrong for a chain of short steps in which each waits for the last.

## What was tried

First by hand, with `taskset`, on 8 shards and 24 cores. Single-shard writes from 128 sessions, three runs:

| Placement | Statements/s | Server µs a statement |
| --- | --- | --- |
| Left to Linux (six runs) | 22,000 to 38,900 | 419 to 567 |
| 3 cores for each shard | 23,700 to 42,100 | 396 to 516 |
| 4 cores, shared with a neighbour | 42,300 to 45,800 | 392 to 410 |
| 2 cores, and 4 for each gateway | 50,700 to 53,600 | 334 to 352 |

So the gain came from keeping cores busy, more than from keeping shards apart. But any fixed share is wrong for some load: plain tables all live on shard 0, and one large query wants every core.

## What was built

`internal/cores` follows the load, ten times a second.

- **Threads.** A node starts with `GOMAXPROCS` 1, adds threads while they are over 95% busy, and drops one when the rest could carry the load. That replaced the fixed shares that `sluice up` gave, and nodes started by hand get it too.
- **Nests.** A primary confines itself and its backends to a few cores. It adds an idle core while its own are over 85% busy, and gives up its busiest when it has more than its own work needs. Nodes do not talk about it: each starts at a place given by its shard's number, and those two rules pull overlapping nests apart. A statement that runs for 10 ms is set free, and so is a nest that has [no processor to itself](fixed-costs.md#nests-seats-thrift-and-lanes).

Commit f436c22 against its parent, alternately on an otherwise idle machine, 8 shards on 24 cores, 3 s runs:

| | Statements/s before | After | µs a statement before | After |
| --- | --- | --- | --- | --- |
| main job, 64 sessions | 23,500, 28,900, 31,100 | 31,400, 36,600, 35,900 | 609, 540, 521 | 470, 421, 429 |
| main job, 500 sessions | 28,500, 35,800, 37,400 | 37,900, 42,000, 45,200 | 576, 478, 466 | 423, 409, 406 |
| writes, 64 sessions | 24,800, 29,000, 29,300 | 32,500, 34,900, 33,500 | 568, 520, 518 | 452, 428, 442 |
| writes, one session | 814, 933, 934 | 1,177, 1,235, 1,091 | 1,331, 1,118, 1,142 | 816, 756, 856 |
| point reads, 64 sessions | 46,900, 80,400, 80,500 | 83,800, 86,500, 69,200 | 221, 176, 176 | 167, 164, 183 |
| point reads, 1,000 sessions | 129,000, 176,000, 183,000 | 246,000, 248,000, 249,000 | 101, 84, 82 | 84, 83, 84 |

Exports did not change. On 6 cores the gain was about a tenth, and threads alone gave less than half of it. All our machines are virtual. On bare metal a wake-up is cheaper, and we expect a smaller gain.

That first version shrank a nest only when it had an idle core. On a full machine it never has, while other cores are idle for a moment now and then, so every nest crept over the whole machine. Counting the backends' own CPU time bounds it. With 100 sessions on 6 cores of a noisy machine, four alternating pairs went from 958, 759, 513 and 678 µs a statement to 649, 562, 480 and 637.

## What lost

`nests-for-gateways` in [variants](variants/README.md) has the knobs for these. Three runs of 2 s, as statements/s and µs a statement:

| | Main job, 100 sessions | Point reads, 64 sessions |
| --- | --- | --- |
| Threads added at 85% | 30,400 to 42,800; 389 to 498 | 64,300 to 82,200; 172 to 179 |
| Threads added at 96% (kept) | 35,100 to 43,300; 366 to 423 | 66,200 to 84,700; 152 to 166 |
| Gateways in nests too | 23,000 to 33,700; 357 to 468 | 54,500 to 64,300; 116 to 142 |
| That, with all nests run to 93% | 27,400 to 33,500; 343 to 391 | 55,300 to 61,500; 112 to 130 |

The last row would look best in a table of work for each busy core. It gets there by making clients queue while half the machine is idle, so it was left out.

## A starved gateway

With three replicas the main job's p99 was over 100 ms at two thirds of the closed loop's rate, with a fifth of the cores idle. A bare `Sync`, which the gateway answers by itself, took tens of milliseconds at p99, so the queue was in the gateway. Its one thread shared a core with backends and got about 0.8 of it. That never looked like 95% busy, so it never got a second thread. Gateways and meta nodes now count the time for which their threads were ready and waiting too, and keep a quarter in hand.

Each variant ran twice, in random order, on each of ten 8-core virtual machines: 5 shards of 3 and one gateway on 6 cores, 1,500 sessions, 7 s, at a share of that machine's own closed loop. The machines' speeds differed twofold and drifted, so like runs' medians differ by a quarter. CPU is relative to the mean of a table's runs.

| at 65% of the closed loop | single-shard p99, ms | multi-shard p99, ms | CPU |
| --- | --- | --- | --- |
| as it was | 90 | 183 | 0.97 |
| **threads for 1.5 × (running + waiting)** | 29 | 71 | 1.03 |
| that, without nests | 40 | 96 | 1.05 |
| without nests | 125 | 288 | 1.01 |
| gateway and oracle at nice −10, which needs root | 68 | 151 | 0.98 |
| about 24 backends a shard, from over 100 | 59 | 131 | 0.97 |
| scheduler slices of 8 ms | 59 | 134 | 0.98 |

At 72%, factors of 1, 1.5 and 3 gave 114, 126 and 152 ms, so we took 1.25. The same rule on primaries' nodes gave 136. A cap of 24 backends added nothing there (110), and one of 12 caused refusals in 11 runs of 20.

[Seats](seats.md) have since replaced that rule for a busy gateway, and explain the following. Our first guess was priorities, and it was wrong. In an earlier round of ten runs each, where the unchanged system gave 133 to 169 ms, taking the nodes out of the batch class gave 194, PostgreSQL at nice 5 gave 163, both 297, and slices of 0.5 ms 271. Every preemption splits a batch. Running without the export changed nothing (139).

# A gateway's stalls: one thread that does not look at the network

## How we knew

The [trace](trace.md) of the main job had seconds in which `link`, `tick` and `client` made transactions late on all shards at once. At 13,000 statements a second, two such seconds had a quarter of the late transactions of a 30 s run. The two gateways collected garbage four times between them in that run and its warm-up.

## The cause

Our first guess was the marking, which takes a quarter of the thread. It is over in 25 to 40 ms, in slices of under 3 ms, and cannot by itself hold a read up for 50.

Go's scheduler asks the kernel for ready sockets only when no goroutine is ready, and otherwise leaves that to its monitor thread, every 10 ms. The sweeper yields after every ten spans, but stays ready. With one thread, and 300 MB of garbage to sweep, each message therefore waits for the monitor. A checkout passes the gateway up to 45 times. Raising `GOGC` had made collections rare, and each of them worse. This is from the runtime's source, and agrees with the longest single waits that a probe saw, of 8 to 11 ms.

## What was tried

One gateway with 1,250 sessions at 1,500 statements a second, on a crowded machine. A goroutine made garbage, so that 320 MB were collected every five seconds. A probe sent a bare `Sync` every half millisecond. The figures are the slowest 20 answers in a row, in ms, around each of eight collections.

| Threads for a collection | Around collections | Between them |
| --- | --- | --- |
| One, as it was | 28, 29, 29, 31, 32, 35, 36, 56 | 4 to 9 |
| **Three** | 11, 13, 14, 14, 17, 22, 22, 24 | 3 to 5 |
| Four, in a noisier minute | 8, 13, 14, 15, 17, 20, 30, 35 | 5 to 29 |

The runtime does not say when it is about to collect, so the gateway starts each cycle itself, a little early. `runtime.GC` sweeps too, beside the runtime's sweeper, which is why two threads would not do. The threads are borrowed for some tens of milliseconds, and `cores` does not count that time as load.

In the main job at 13,000 statements a second, **the stalls got shorter and did not end.** Two clusters ran side by side, each with one gateway of either kind, for 130 s and then 45 s. These are the probe's slowest 20 answers in a row in each run, in ms, where those of a median second took 13 to 17:

| One thread | Three |
| --- | --- |
| 257, 213, 122, 216 | 191, 143, 69, 62 |

Those moments were not matched with collections, so some may have other causes. On a full machine, borrowed threads have to wait for processors too. Taking the gateways out of the batch class, in one cluster's second run, cut their wait for a processor from 57 to 11 µs a statement, and shortened neither the probe's times nor the p99.

Less garbage would make cycles rarer still. A statement leaves 950 to 1,350 bytes in 9 to 12 objects, half of them the streams and calls of its attempt. Late messages from a shard still point to those, so using them again risks giving one transaction another's answer, for about 2% of a gateway's time. That was not built.

## A large result did the same

A session that sent a large result called `runtime.Gosched` after each 256 KiB, to let others go first. That lets only those go which are ready already, and not those whose input waits in a socket. While rows come from the shards the session waits for them often enough. But rows that were fetched ahead for a slow reader are all at hand.

`socket.Yield` now waits for an event counter that it has just written, and so passes through the poller. A reader stalled for 3 or 4 s, and then took 280 MB at full speed, beside the probe:

| | The probe's median, ms | The result's MB a second |
| --- | --- | --- |
| `runtime.Gosched` | 10.0, 11.1, 10.7, 10.3, 9.9, 0.2 | 611, 781, 798, 674, 700, 597 |
| `socket.Yield` | 0.6, 0.7, 0.6, 0.6 | 708, 554, 579, 537 |

The one run at 0.2 ms had a ninetieth percentile of 11 ms. With no stall, both sent 310 to 490 MB a second, and the probe's median was 0.1 ms.

## Huge pages are gone

Package `hugepages` moved the heap onto pages of 2 MiB with `MADV_COLLAPSE`. That call has other processors drain their page lists, and waits for them. In 18 s of a young gateway, 163 calls took over half a millisecond, 894 ms together and 33 ms at worst, under a tracer. Go does not know that the call blocks, and takes the thread's work away only after 10 to 20 ms.

| Gateways' µs a statement | With | Without |
| --- | --- | --- |
| Side by side on one core, while pages are being moved | 155, 158 | 145, 153 |
| The same, after moving has been stopped | 150, 147 | 157, 150 |
| Two whole clusters on an idle machine, at 7,000, 10,000 and 13,000 statements a second | 144, 114, 108 | 142, 119, 105 |

So huge pages are worth 2 to 4% of a gateway, and getting them costs as much. In the first of those whole runs, the network's share of the single-shard p99 was 35 ms with them and 13 without. The package was last in commit 487b6994.

# Does a short path for keyed statements pay?

## The problem

A statement costs the gateway about 100 µs and the primary's node about 120. In a skeleton, with the same sockets and goroutines, both cost about 60. The difference is our general code, so the plan was to compile each cached plan's route and request once, and run them without maps or allocations. The budgets were 60 and 75 µs. **Both are missed, and the short path is not in the product.** Letting reads leave together gained more.

## Where the time is

The main job at 18,000 statements a second, on 8 shards of 3 and ten cores of a quiet machine, by `perf`. The figures are µs a statement, as the means of three runs.

| | Kernel | Of that, `sendto` | Go's runtime | Our code, by package |
| --- | --- | --- | --- | --- |
| Gateway | 42 | 32 | 13 | `session` 7, `txn` 5, `attempt` 4, `execute` 3, `shardwire` 2, others under 2 each |
| Primary's node | 50 | 20 | 19 | `core` 6, `primary` 5, `commit` 4, `pool` 3, `shardwire` 3 |

All that could be compiled is in `execute`, which is 3% of the gateway. The plan already holds the route and the access, and the link already sends each text once. Two fifths of `sendto` is waking the receiver's processor.

On a crowded machine, 70% of the gateway's samples outside the kernel follow an access to memory. They are spread over thousands of instructions: the top 30 have an eighth, and the top 300 under half. A small program there walked 128 KB at 6 ns a step. After a sleep of 1 ms it took about 35 ns, and after 3 ms about 100, even if it spun meanwhile. So on a shared host nothing stays in a cache for as long as a request is away.

## What was tried

The variants of [one build](variants/short-path-turns.patch) took turns of 0.4 s, drawn at random, through six runs of 72 s. That was the same cluster at 15,000 statements a second, scale 0.04, with 2,500 sessions and an export. Each had 80 to 175 turns. The nodes' column includes the standbys'. The error of the whole is about 3 µs. Latencies are the gateway's, as the median of the turns, so they leave stalls out.

| | Gateways, µs | Nodes | Backends | Meta | All | Short transactions: median, p99, ms | Checkouts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As it was | 105.5 | 169.0 | 188.5 | 13.6 | 477 | 2.4, 23 | 15.6, 42 |
| **Reads leave the gateway every 4 ms** | 103.6 | 161.8 | 183.3 | 13.8 | **462** | 5.0, 22 | 15.3, 41 |
| A lane leaves 4 ms between batches | 106.5 | 167.1 | 177.9 | 13.6 | 465 | 4.4, 23 | 15.4, 43 |
| The same, 8 ms | 105.9 | 164.5 | 178.2 | 13.8 | 462 | 7.2, 26 | 16.1, 46 |
| A short path for lone prepared reads | 100.0 | 167.6 | 191.8 | 13.4 | 473 | 2.3, 23 | 16.0, 42 |
| A session's memory is prefetched as it wakes | 103.6 | 168.3 | 191.8 | 13.5 | 477 | 2.3, 23 | 16.0, 43 |
| Patient beats 5 ms apart | 104.1 | 168.4 | 193.3 | 11.3 | 477 | 3.8, 26 | 17.4, 47 |
| One backend is kept for lanes | 106.6 | 169.6 | 193.5 | 13.6 | 483 | 2.7, 25 | 16.6, 47 |
| A link's writer does not yield first | 108.4 | 173.3 | 193.6 | 13.6 | 489 | 2.8, 27 | 17.4, 50 |
| A [beat for each statement](one-beat.md) again | 103.7 | 167.3 | 192.4 | 15.1 | 479 | 2.5, 26 | 17.6, 52 |

**The short path** was the most that one could be. It took Bind, Execute and Sync from the buffer, hashed the key, and went through admission, the proof and the boundary to the link. It had no portal, `Run` or attempt, and no cancel, timeout, trace or streaming. It took 27% of the statements and saved each 20 µs, which is 1% of the cluster. A real one would save less, and be a second copy of the rules for retries and interruptions. Writes need the attempt, so they would gain less still. Even 20 µs for every statement would leave the gateway at 85 here, and about 70 at 18,750 a second.

**Fewer maps and allocations** were timed with two small clusters side by side on the same cores, in two runs with the sides swapped.

| Change | Gateway | Primaries' nodes |
| --- | --- | --- |
| A ring in place of each link's map of streams, a table of recent texts, a `Run`'s lists inside it, and all that was kept ([patch](variants/fewer-maps.patch)) | 0 and −0.4% | −1.9 and −2.2% |

I had added up 5% for each from the profile. Probably a miss that is taken out moves to whoever next touches that memory. The simple parts were kept: fewer allocations (by the profile, about one for a statement in the gateway and two in the node), one copy of each prepared text for all backends, and no signal to a session for its own steps. They were not timed apart.

## Convoys

*They have since [won on ten cores](patience.md), and are in the product.*

The patch was the best row above in a finished form, with its tests. While the gateway or any shard is short of processors, reads wait for the next multiple of 4 ms on the wall clock. All gateways' reads then reach a shard together, and share a beat, a write, and the waking of a node and a backend. [Earlier trials](queues.md) waited 2 ms, which at one read a millisecond on each link gathers little.

A read waits only if its transaction has not written, its session is patient as for beats, and the gateway has 1,000 such reads a second. The trial held the finished Request back, which would let a Cancel overtake it. The patch has the session wait instead, before admission.

That form ran only on a small cluster: 2 shards of 3 and a gateway, on three cores of a crowded machine, in turns of 0.4 s for 110 s. Each cell has µs a statement, with an error of 5 to 7, and the median checkout in ms.

| Statements a second | No convoys | The patch, always on | The trial's form |
| --- | --- | --- | --- |
| 3,800 | 548; 11 | 542; 10 | 539; 11 |
| 4,500 | 501; 21 | 502; 33 | |
| 5,000, with some refused | 462; 43 | 470; 46 | 459; 45 |

So it gained nothing there, and once made checkouts much slower. That cluster hardly shows the trial's gain either, so it does not settle the matter. The session's wait costs one more wake-up with cold memory, which may be the difference. **Next:** run both forms on the ten cores, in turns and in whole runs, and on 20 shards. Try a lane's gap beside them, with a flag in the Request for who is patient.

## What is left

A gateway is at about 90 µs at 18,000 statements a second, and the kernel has 42 of them. So 60 is not to be had with a write to the client for each trip. At that cost a lone gateway needs 1.7 cores for 18,750, and more since a second thread is dearer. No run here killed a gateway.

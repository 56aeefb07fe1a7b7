# What makes the main job's tail?

## The problem

The job's number is the rate at a p99 of 50 ms. That was held at under half of the closed loop's rate, and missed at two thirds with a fifth of the cores idle. [The roofline](roofline.md) guessed that the node needed a dispatcher and an event loop. It did not: the tail came from where processes ran.

## Measuring on machines that change

A pointer chase over 4 MB took 20 ns a step on a quiet machine, and 170 to 230 on those that we shared: there the last cache belongs to others. The same build cost from 310 to 1,300 µs a statement, and one machine moved threefold within five minutes. Comparisons there had a standard error of 7% after a minute, and showed a gain of 16% for a dispatcher that gains nothing. Chase pointers before believing a figure.

So the variants lived in one build, behind switches in a shared file, and took turns in random order every 0.7 or 1 s of one long run. The first third of each turn was dropped. With 10 to 18 turns each, on a quiet machine, CPU time has a standard error of 1 to 2%, and a p99 of 10 to 15%. Such short turns blame a variant for its predecessor's backlog, so the rate must stay below overload.

All figures below: 8 shards of 3 and two gateways on ten cores, scale 0.05, one export, fsync on. The closed loop has 400 sessions, and ran at 24,000 to 29,000 statements/s. The open loop has 2,500, at 70 to 78% of that.

## Where the time goes

The backends' processor time, read around each pipeline in the closed loop, on a shared machine:

| Pipeline | µs each | Share |
| --- | --- | --- |
| `COMMIT PREPARED` | 314 | 15% |
| The home's outcome row and commit | 258 | 14% |
| `PREPARE`, alone or after statements | 307 to 513 | 18% |
| Other writes, and locking reads | 131 to 380 | 32% |
| Quick reads, which are 47% of the statements | 135 to 241 alone | 17% |

An epoch gathers only about three flushing jobs, since a shard prepares under 300 transactions a second. That is so at Pellbrook's full size too. The node's profile is flat: the kernel has 43%, and no function of ours has 4% by itself. There is no large saving left in either.

Then every wait over 10 ms was logged with its kind, process and time, and matched with the slow transactions:

1. **Two nests on one core.** For over two seconds, two shards' nodes woke 20 ms late while the machine was 15% idle, and 3,620 transactions were refused. A nest grew only to a core that was 40% idle, and near the knee there is none.
2. **The gateway's collections**, one every 3 s, each with waits of 30 to 60 ms for ticks and at the gate. See [the keyed path](keyed-path.md).
3. **Windows that narrowed** after a hiccup of 20 ms, and so added waits of their own. See [admission](admission.md).
4. **The first five seconds.** With all backends replaced every 4 s, the cluster does 20,000 statements/s where it did 29,000: a backend's statement costs 213 µs, not 140.

## Homes

Fixed places were tried by hand first. Gateways had one thread each, on the last two cores.

| Primaries | CPU, open loop | Multi-shard p99, ms | Rate, closed loop |
| --- | --- | --- | --- |
| Nests as they were, gateways anywhere | | 64 | |
| One core each | −8% | 83 | −2% |
| Anywhere on eight cores | +1% | 243 | −1% |
| Own core and the next | −3% | 98 | +4% |
| The node on its own, backends also on the next | −6% | 76 | |
| All nodes on two cores, all backends on six | −4% | 142 | −5% |

I had expected the last to win, since each core would keep one program's code. It does not, and none beats nests while those happen to lie well. Most of the CPU saved here is the gateways'. But fixed places never got stuck, so a nest now claims a **home** that no other has, through an abstract socket, and never gives it up for a busier look. It grows to the idlest core if none is roomy. No later trace showed two nests stuck. Keeping the node's thread on the home alone saved 1 to 2%, within the error, and was left out.

## Each change by itself

| Change | CPU, open loop | Its p99 | Rate, closed loop | |
| --- | --- | --- | --- | --- |
| Ten round trips make a transaction hurry its epochs | +1% | −12% | | kept |
| Epochs of up to 10 ms, not 6 | 0 | −2% | +1%; +6% at a fixed 12 ms | kept |
| Hurrying by age, from 12 or 25 ms | +1%, 0 | −3%, −6% | | lost |
| No epochs | +7% | +33% | +3% | lost |
| No empty read after a write to a backend | −1% | | −2% | kept |
| A dispatcher: three jobs at once, oldest first | 0, −1%, +2% | −14%, 0, +14% | −5% | lost |
| Lanes wait 4 or 6 ms for company | −3% | +2%, +8% | 0 | lost |
| Nodes and gateways work in rounds of 0.4 to 1 ms | −5% | +93% | +7% | lost |
| A beat on links (commit 8131de7) | −1 to −2% | no gain | −6%; +7% in a first form | lost |
| A shorter scheduler slice for nodes | 0 | +25% | | lost |
| The node's heap on huge pages | 0 | | | lost |
| The pool rests four or eight times as long between new backends | +4%, +8% when cold | +28%, +21% | | lost |

Only the changes in CPU time stand out from the error by themselves. The first two rows together halved the share of multi-shard transactions over 50 ms, from 5.3% to 2.8%. The dispatcher, the rounds, the lanes and the pool are in [one patch](variants/dispatcher-and-rounds.patch).

**Hurrying** counts round trips because under overload every transaction is old: by age it opened so many epochs that replication cost a fifth more.

**The beat** let a transaction's first three requests wait up to 2 ms for the link's next write. I computed 9%, from the writes saved. The nodes saved 5%, and the gateways nothing; I did not find out why. The first form also held back decisions, and its gain did not come again.

**The dispatcher** did shorten the closed loop's p99 by a fifth. Near the knee, though, only two or three jobs are ready at a time, so there is no order to improve. It would also need a way to tell a backend that waits for the disk from one that runs.

## What is left

Page faults take about 7% of the backends' time, since each process maps the shared buffers by itself, 64 KiB at a time. Huge pages would end that, but only the machine's owner can reserve them, and PostgreSQL's mapping is not aligned for transparent ones.

The ten-minute run is the real gap. 14,500 statements/s holds for ten seconds at a small scale, but over ten minutes at scale 0.125 the multi-shard p99 was 135 ms, with a quarter of the cores idle. That run has checkpoints, ten audits, 24 exports and a hot set that moves, and was not traced. Trace it first.

At that scale the closed loop is 1.4× 388c4e5's, which is no better than the 1.6× measured at smaller scales before these changes. They removed collapses, and did not raise the ceiling. Opening the gate wider does not either: with windows of at least 200 the rate fell by 3%, and by 9% with 1,200 sessions.

# Can one question prove every shard's term?

## The problem

[Each answer waited for a confirming round](proof-of-a-term.md) between its primary and a standby, begun when the request came. Each tick waited for a round among the meta nodes. So a point read took three trips where two would do, and a tick took two. Rounds batch only in overload: in an open loop there were 0.9 for each statement.

## The design

A term starts at a tick that its primary asks for after its election. The oracle's holder remembers the last such tick as `Started`. A new holder knows nothing, and takes its own first tick.

1. A gateway asks the holder and one other meta node at once. The holder gives a tick and `Started`. The other says that it has promised no later epoch. That is a **beat**, and it serves all sessions and shards.
2. A beat is also a fact that stays true: no term started after `Started`, up to its tick. Requests, Dones and Decisions carry the latest. A round that covers its `Started` covers its tick, so a primary runs one round for each start in the cluster, and no more.
3. The gateway holds an answer until a beat that began after the Request has come back with the same `Started`.
4. If a term has started, or the beat is 20 ms late, the answers that wait on one link share one empty Request, which the primary answers after a round. While the oracle is late, Requests ask for their own rounds, as before.

**Why it is safe.** Let a successor start at tick *x*, and let the Request name the start *L*. If *x* ≤ *L*, the successor was elected before the primary's round began, and that round has failed. If *x* > *L* and the successor had its tick before the beat began, the beat shows a later start. So the successor had served nobody when the Request left. Timestamps that the answer tells of are covered by the old rule, which is unchanged.

Two kinds of answer wait for no beat. A failure that shows no data needs no proof, and a commit or vote has one, since no standby acknowledges after its promise. A shard with one member uses no beats, since its rounds take no time.

Lookups, resolutions, draws, seals, cuts and catalog reads keep their rounds. Every answer still needs the lease, which also stands for the primary's own promise. Nodes that would not note their starts have another link version, and cannot join.

## Options for the timestamps that a primary hears

| Option | Verdict |
| --- | --- |
| Prove only those that the Request brings | It tears a read, as [an earlier bug](bugs/deposed-primary-dates-answer-late.md) did. |
| Every message carries its sender's highest `Started`, and answers wait for the round of the highest heard | Right, until someone adds a message and forgets the field. That would be a wrong answer, and a rare one. |
| Terms start only at the first tick of a block of 65 ms, so that no message needs a field | An idle shard would need a round for each request, and each failover would wait or skip ticks. |
| A count of starts in the high bits of `Timestamp.Counter` | Timestamps that are rebuilt from a tick lose it, again silently. |
| **Messages carry the beat itself, as a fact** | Chosen. A timestamp that no beat vouches for gets a round, so a forgotten field costs time and nothing else. `Resolve` and its answer carry none, and have a round anyway. |

The answers wait in a layer between the link and the attempt, `gateway/txn/proof`. Waiting inside the attempt would have spared a copy. But every path by which a row, an error or a `Confirm` takes effect would have needed its own check.

## Round trips

`TestTheMainJobsRoundTrips` moves every link in lockstep, and counts the steps. A slow machine can only add steps, so no time is measured. The first column is from an earlier count by delays, on 55ffa9f.

| Transaction | Before | With the beat | And without the standby's echo |
| --- | --- | --- | --- |
| browse | 3 | 2 | 2 |
| history | 10 | 7 | 7 |
| hold | 20 | 13 | 12 |
| list | 6 to 8 | 5 | 4 |
| pipelined checkout | 7 | 7 | 5 |
| interactive checkout on 8 shards | 67 | 46 | 44 to 45 |

## Processor time

The main job in an open loop: 8 shards of 3 on ten cores, `--scale 0.015`, 2,500 sessions, one export, 14 s. Two clusters ran side by side and shared a disk. The builds took turns, three times, and differ only in the beat.

| | µs a statement | Gateways | Meta nodes | Shards | Median checkout, ms | Its p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 9,000/s, rounds | 832, 827, 827 | 139 | 44 | 646 | 25, 16, 17 | 118, 57, 96 |
| 9,000/s, beats | 770, 770, 761 | 161 | 50 | 559 | 13, 13, 12 | 57, 52, 73 |
| 14,000/s, rounds | 592, 604, 608 | 105 | 22 | 478 | 999, 28, 30 | 1,966, 217, 160 |
| 14,000/s, beats | 580, 569, 571 | 120 | 22 | 434 | 26, 24, 21 | 139, 614, 133 |

The three middle columns are medians. The first run with rounds lost processor time to its host. The p99 is too noisy here to show anything.

I had expected the meta nodes to get cheaper, and they did not. Reads now ask them too, and a beat wakes two of them and its gateway. So the gain is the shards' 87 µs, less 28 elsewhere. A beat's cost follows the gateways and not the shards, so the gain should grow with the cluster. That was not measured.

## Pacing

Up to sixteen beats are under way ([at first four](full-size.md)), a sixteenth of a trip apart, and at least 0.5 ms. A gap between all beats applies only while the gateway or the last shard that answered is short of processors.

| Gap when busy, saturated | µs a statement at 14,000/s | Meta nodes | Median checkout, ms |
| --- | --- | --- | --- |
| none | 583, 578, 572 | 27 | 24, 23, 21 |
| **0.5 ms, 1 ms** | 580, 569, 571 | 22 | 26, 24, 21 |
| 1 ms, 2 ms | 580, 568, 554 | 18 | 25, 23, 22 |

These differ by about the noise. I kept the shorter gaps, since a long checkout waits for twenty beats. With cores to spare, a gap of 1 ms raised a single statement's median from 1.3 or 1.6 ms to 2.1, in single runs on four cores.

The holder also tells each client a gap: 20 µs for each gateway. That keeps 100 gateways to 50,000 beats a second, 2 ms apart. It is arithmetic, and was not run.

## The price

- A read now waits for the meta nodes' distance and jitter, where it waited for a standby's. If they are much farther than the standbys, reads are slower than before.
- When the oracle falls silent, the reads under way stall once, for 20 ms and three trips.
- Any start, on any shard, costs each primary a round, and each busy link an empty Request.

## Evidence

The simulation runs the real `beat.Post`, `beat.Asker` and `proof.Keeper`. Meta nodes pause, restart uninformed, lose questions, and are deposed with their clocks stopped. One is known by two addresses. 25,000 random schedules passed.

Nineteen bugs are planted in the beat. Random schedules find eight. Directed ones find the others, three of which 4,000 random ones had missed. The rest I did not try at random. A Done or Decision without its beat is no wrong answer, so a check named `thrift` catches those: with no fault, a primary's first round is its last. A start before its election is planted in the simulation's own driver, since the real one cannot reach the oracle before `Serve`. The simulation has no sequences, so `TestLeaseAloneGivesNoSequenceValue` checks a draw's round on a cluster.

My first schedule for a deposed oracle proved little, since the successor's start reached the old holder too, which noted it. The old holder must be cut off meanwhile.

`sluice verify` held every promise through 45 kills, pauses and partitions of primaries, standbys and the oracle, on 3 shards of 3.

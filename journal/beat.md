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

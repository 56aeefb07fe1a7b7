# What must a confirming round cover?

## The problem

A primary whose clock has stopped believes in its lease after it is deposed. So each answer [waited for a round](bugs/stopped-clock-reads-stale.md) that began after its request came. That proves the term up to the request's arrival, and for every timestamp that existed then.

But a request can wait, and a deposed primary goes on hearing timestamps. A model reviewing a design found that an answer could be [dated by one of those](bugs/deposed-primary-dates-answer-late.md). The simulation had perfect leases and no rounds, so it could not see that.

## The rule

A successor is elected before it asks for its first tick. If a round is confirmed, and the primary has made no later promise itself, none had been elected when the round began. So a round *covers* every tick that the primary had heard by then: all of a successor's commits lie above it.

A message waits for the first round that began after its request came, and that covers:

1. the snapshot that it names, and
2. each commit that it may show and that another shard decided.

`confirm.Coverage` maps ticks to rounds, and `core/proof.go` applies it. The core asks for rounds itself now. The driver used to ask just before it took the core's lock, and another link could raise the clock in between.

| Message | Why it is safe |
| --- | --- |
| Rows, success, PostgreSQL's errors | The rule. An error may show any commit. |
| A failure that shows no data | It waits for no round, and so names no snapshot. If its branch lives on with a moved one, it must tell, and waits. |
| The primary's own commit, a vote | A standby has acknowledged it, and none does after its promise. |
| A check of a move, `Confirm` | The timestamp in question came in the request. |
| `Done.Clock`, `Floor`, a proposal | They only raise clocks. The request that uses one has its own round. |
| A resolution | "Committed" is durable. "Aborted" and "not before" stay true, since no later term accepts that attempt's commit. |
| A lookup | What is final in it is durable. |
| A sequence value | Its record is durable, and its round follows the question. The error of an exhausted sequence skipped the round, and no longer does. |
| An archive's cut | Its round follows the moment at which all shards were paused. |

The last two rows are from reading: the simulation has no sequences and no archive.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| A round after the work | One more serial trip for every answer | Not built. |
| Cover the primary's clock when the answer leaves | Under load, nearly every request raises the clock. So nearly every answer would wait for a round that began near the end of its work. | Not built. |
| Date each answer by its arrival | A statement that has queued must see its row's last holder, which committed later. | Wrong. |
| Cover only the snapshot | It misses an update that finds its row, which names no snapshot. | It is a planted bug now. |
| **Cover the snapshot and the commits shown** | Below | Chosen. |

## Cost

A request that waits for nothing has one round, as before, and other keys' commits add none. A later round is needed if a tick came while it waited, and it then sees that tick. It may have queued for a row, waited for a decision, or be a later statement of a `READ COMMITTED` batch. That round is asked for before the statement runs. It adds one trip to the nearer standby, or two if a round is open, less the statement's own time.

In 40 s of the main job, on 4 shards of 3 with 200 sessions, 1,152 of 505,000 passages through the outbox needed a later round: 0.23%. I did not time it.

[The beat](beat.md) has since made an old round cover later ticks, and proves the request's arrival at the gateway.

## May a deposed primary grant a lock?

Yes. A request passes its round and queues. The primary is deposed, its successor grants the same lock, and then the old one does too. No protocol keeps a client from believing in such a lock, since the election can as well follow the grant. The transaction's results are still one snapshot. It cannot commit, and even if it has only locked, its `COMMIT` asks that primary for another round and gets 40001.

The checker lets that pass only if the transaction is not told of success, or had sent its `COMMIT` before the other got the lock.

## Evidence

The simulation runs `confirm.Rounds` and `Coverage`, with messages that take time. A standby's answer is modelled, since elections have their own simulation. A primary is deposed in one of three ways: its lease lapses, its clock stops, or it promises a later term itself while one standby still upholds it.

Random schedules almost never tear a snapshot this way: 40,000 did not. So there are directed ones, and a check named `terms` that judges each message as it leaves. With that check, 1 of 3,000 random schedules showed the old fault.

Three of the first twelve planted bugs slipped past 50,000 random schedules, and each got a directed one. My first schedule for a late decision showed nothing, because the successor found the transaction prepared and had its home abort it. The successor's question must be delayed too.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Proof of a term

A deposed primary whose clock has stopped still believes in its lease. So two things are proved without a clock.

| What | How | Where |
| --- | --- | --- |
| No successor's commit lies below the timestamps that an answer tells of. | A standby has **confirmed** the term in a round, begun after the primary heard of those timestamps or of the last start of any term before them. | `shard/core/proof.go`, `confirm` |
| No successor had served when the request left. | Beside the request, the gateway runs a **beat**: a majority of the meta nodes give a tick, and the last tick at which any shard started a term. The answer waits until that shows no new start. | `gateway/txn/proof`, `meta/oracle/beat` |

One beat serves all sessions and shards, and a primary runs a round only after a start. A `REPEATABLE READ` transaction waits for one at its first query. Its later answers wait only if they are errors, come from stored code or show a commit newer than the gateway's last beat. When processors run short, beats are 2 ms apart, or at most 1 ms from a session's fourth batch in a row. If a term has started or the oracle is 20 ms late, the primary is asked for a round in the beat's place. Lookups, resolutions, sequence values, splits, archive cuts and catalog reads always have their own rounds.

# Commit: the home decides, the gateway carries

*The protocol stands. Since then a pipeline [travels with its prepare](attempt.md), and [flushes are gathered and the outcome row is cheaper](epochs.md).*

## The problem

A multi-shard commit must be atomic, cheap, and never stranded by a gateway's crash. Its outcome must be there to look up. For comparison, we saw Vitess leave prepared branches for 15 minutes after its gateway was killed, and it needs five durable rounds for a commit.

## Who decides

One shard that the transaction wrote, the home, never prepares. Its ordinary commit, with the outcome row, is the decision. That makes two durable rounds before the client is answered, and no separate log.

## Who sends the messages

The plan was for the home's node to run the protocol, so that a gateway's crash cannot matter. We counted messages before building, and did not build that variant.

| | The home runs it | The gateway carries it |
| --- | --- | --- |
| Hops before the client is answered | 4 | 4 |
| Links on the normal path | every shard to every shard: 78,000 at 280 shards | those that the statements used |
| A prepare can overtake its branch's last statement | yes, on another link | no |
| Hops from the decision to a participant | 1 | 2 |

Safety never rested on who sends. It rests on participants asking the home when they hear nothing, and on the home making sure that an attempt cannot commit before it answers "aborted". Both are needed anyway, for the home's own crash. So the gateway carries the messages. After 53 gateway kills, the longest wait on another gateway was 0.55 s.

## Outcome rows

Every writing transaction inserts one row of 40 bytes with a two-column key. A lookup that finds none inserts a fence under the same key on every shard, so the unique index settles the race with a paused gateway.

Without the row (`no-outcome-rows` in [variants](variants/README.md)), 2-shard transfers took 826, 865 and 910 µs of server CPU a statement, against 828 to 1,005 with it. The main job took 406 to 419, against 375 to 446. That is within the noise. Profiles put the insert at 5% of a single-shard write transaction and 3% of the main job.

An id must be known before the transaction is sent, and a pipeline's later ids too. It must also expire. A long session therefore renews the time in its id, and a client may have predicted an id with the old time. So the time is no part of the key: both spellings find the same row.

Purging needs care, since a participant that was down for a day may still ask. Each shard's watermark stays below its oldest pending transaction, and rows go only below the lowest watermark of all shards. Ages are in the oracle's ticks, so a wall clock that jumps three days expires nothing.

## What bounds multi-shard speed

On 8-shard pipelined transfers, PostgreSQL takes 73% of the server CPU and our nodes 25%. Each participant costs three wake-ups of a backend and two WAL flushes, which Citus pays too. We tried:

| Change | CPU for each statement, two runs |
| --- | --- |
| as built | 560 and 547 µs |
| `commit_delay` of 1 ms, to merge flushes | 573 and 522 µs |
| 16 backends a shard in place of 128 | 616 and 679 µs |

With three replicas on separate machines, a `commit_delay` of 2 ms cut the WAL senders' and receivers' CPU by 14%, and 4 ms by 28%, which is 3% and 6% of the whole. We left it off, since it delays every commit and holds hot rows longer.

Sending `PREPARE` with a pipeline's statements (`prepare-with-statements` in [variants](variants/README.md)) saves one trip in three between gateway and shard. We guessed 13 to 20%. In [paired runs](wake-ups.md#small-things-measured-in-pairs) it saved 2 to 3% on 2 shards, and 0 to 7% on 8. A branch that is prepared while its sibling waits for a lock is also invisible to deadlock probes, which needs a further rule. It was left out.

So the bound is PostgreSQL's two-phase commit. Citus's workers alone take about 60% of its CPU on transfers, and ours do the same work and import a snapshot as well. Twice Citus's speed would take less than 50% for everything. The only way past that which we can see is not to prepare: the home would store each participant's changes, to be redone after a crash. That needs changes that can be redone, which general SQL does not give, and a shard could not serve again until every home had answered. It was only reasoned about.

## Locks end before the reply

The gateway used to answer `ROLLBACK` as soon as it had closed its streams. The SQL generator once saw `SKIP LOCKED` skip rows that nobody held. Our first fix made a session's next statement wait for its own rollback on the shard. It came with a test that passed without it, and did nothing for other sessions. A test with two gateways and a slow clean-up then failed within half a second. Now the gateway waits until each shard has let go, for at most a second. A commit is still answered before its participants finish, so a statement that may skip locks waits for those on its keys.

## Checks

`test/simulation` drives the real ledger and coordinator through crashes and lost, late and repeated messages, and has ten planted bugs. `test/commit` kills a node at each named step on a real cluster.

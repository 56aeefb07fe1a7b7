# Must each statement of a transaction wait for a beat?

## The problem

Every answer waited for a [beat](beat.md) that began after its request. The widest checkout makes 19 such trips. A prototype that spared writers all their beats took the multi-shard p99 from 64 to 45 ms, but it weakened the contract: a first `UPDATE` could be answered from a row that had been deleted before the transaction began.

## The rule

A `REPEATABLE READ` snapshot must hold what was acknowledged before the transaction's first query, and may be any later state. So one beat after that query is all that the transaction needs of real time. A beat speaks for every shard.

1. An attempt is **dated** once a beat has begun and come back after its first query. That is its snapshot's tick or, if it has put the snapshot off, the beat for which its first answer waited.
2. Its later Requests say `Dated`, if their statements are proved, run no code, use no sequence and read only known tables. Like all Requests they carry the gateway's latest beat, which the primary's round must cover.
3. The primary says that such an answer `Stands` if it is a success and shows no commit after that beat.
4. Any other answer waits for the first beat after its Request, as before. The gateway names that beat when it sends, and asks for it only when an answer needs it.

**Why it is safe.** The round shows that no successor had started by the beat's tick. The answer is the one that the statement would have got at that tick. So the run equals one in which it ran then, the primary was deposed a moment later, and the answer was slow, which could always happen. What ties several shards' answers into one snapshot goes by timestamps and rounds, and is unchanged. A lock from a deposed primary fails at the commit, as the contract already allows: commits are never `Dated`.

| Keeps its beat | Why |
| --- | --- |
| `READ COMMITTED` and autocommit | Each statement must see what was acknowledged before it. |
| The first query after `LOCK`, or after the feed's position was taken | PostgreSQL takes the snapshot only then. |
| The second statement, if the first had a round in place of its beat | A round speaks for one shard. |
| Errors, code, sequences, system tables | They tell of more than the ledger lists. |
| An answer that shows a later commit | See below. |

By reasoning, the third condition's last half is not needed: the round also covers each commit that an answer shows, so that answer is right at a later tick. With it taken out, 961 of 8,000 schedules spared such an answer, and none failed a check of the clients' history. It stays because it makes the argument local, and costs little: such a statement has mostly waited for its row, and its beat has passed meanwhile.

## Evidence

The simulation passed 20,000 random schedules, which spared 421,000 answers, and seven new directed ones. A check named `dates` judges each answer that is spared. Nine bugs are planted. Random schedules find three, and directed ones the others. Two directed schedules first showed nothing. In one the oracle was still late at the second statement, which then had a round anyway. In the other a read behind a write went out in a Request of its own.

Seed 39568 breaks `promptness`, by its trace with no beat involved. A rerun that reserves a table on two shards and a writer on both waited a second for each other. That is [not mended](bugs/rerun-and-writer-wait-a-second.md).

## What it gains

The main job on 8 shards of 3 and ten cores of a quiet machine, at scale 0.04. Commit 65a0b1ea and this change ran in turn, three times, for 16 s at each rate.

| Statements a second | | Multi-shard p99, ms | Median interactive checkout | Median history | µs a statement |
| --- | --- | --- | --- | --- | --- |
| 12,000 | before | 68, 37, 38 | 22.5, 17.4, 16.6 | 6.6, 5.2, 4.9 | 615, 573, 570 |
| | after | 35, 37, 34 | 15.4, 16.6, 15.1 | 3.9, 4.2, 3.9 | 577, 585, 569 |
| 15,000 | before | 152, 76, 65 | 30.0, 22.3, 21.5 | 8.3, 6.3, 6.2 | 559, 511, 519 |
| | after | 93, 106, 101 | 22.0, 23.3, 22.5 | 5.4, 5.8, 5.3 | 527, 532, 526 |

**At 15,000 it lost two pairs of three.** Like runs differ twofold there, so the two also took [turns](short-path.md#what-was-tried) of 0.4 s in one cluster at that rate. The checkouts' median fell from 17.6 to 15.6 ms, and a turn's p99 from 52 to 42. The cluster's processor time was the same: the gateways took 2 µs more, and the meta nodes 1.5 less.

That is less than the prototype's third. A busy shard takes about as long as a beat, which is then mostly hidden behind the request. And a fifth of the sessions are at `READ COMMITTED`.

**It stays.** [Later turns](patience.md#each-lever-by-itself), about 105 of each at 15,000 a second, had the widest checkouts at 38 ms with it and 47 without, and a turn's p99 at 52 and 62.

Longer gaps between the remaining beats did not pay. At 5 ms the meta nodes saved 2 µs a statement, and the checkouts' p99 rose from 42 to 47 ms.

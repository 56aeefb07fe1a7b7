# Hot rows: fewer at once, and the losers first

*The limit on each kind of transaction is gone. A snapshot that moves, and places in a row's queue, replaced it: see [attempt](attempt.md).*

## The problem

With the [first design](contention.md), 256 clients that made skewed 8-shard transfers in random order had a median of 30 ms and a p99 of 4 s or more. Only reruns queued, so the lucky ran on while the rest waited five seconds. At `READ COMMITTED` they made 50 to 73 commits a second. And a transaction that read first and then updated a busy row never committed.

## What bounds it

Under Zipf 0.99 one transfer in 13 wants a given shard's hottest row, and two transfers share some row 7.6% of the time. Under snapshot isolation a row is in effect held from the snapshot to the commit, wherever its statement comes. So at most 13 transfers can usefully run at once if their rows are known, and about half that if not.

I expected handovers to be the bound. On 4 cores it is the processors: pipelined transfers with skew run as fast as interactive ones without, and cutting the table to 4,000 rows hardly slowed them. Interactive ones reach 48 to 75% of their own rate without skew. They lose the rest to failed runs, and to running so few at once that wake-ups are not shared. Handovers only showed once durable writes were slowed. A row is then held for three of them: prepare, the home's commit, and `COMMIT PREPARED`.

## Method

8 shards of one member, 2 gateways and the client shared 4 cores of a busy machine. Like runs differed by 30%, and I twice drew a wrong conclusion from runs that followed each other. So [hot-rows.patch](variants/hot-rows.patch), for commit 3a171f4, switches designs inside one running cluster. Each figure in the next two tables is the mean of six alternating windows of 1 s, in commits a second, with its range. "Slow writes" is `commit_delay=8000` with `commit_siblings=0`.

## Pipelines

| design | as is | slow writes |
| --- | --- | --- |
| before: all turns in order first | 374 (296–449) | 241 (208–288) |
| **kept:** that, with the early handover and the choice of home | 368 (301–452) | 294 (254–325) |
| the same, but only hot turns first | 338 (330–356) | 296 (284–320) |
| only hot turns, without the early handover | 349 (296–406) | 276 (234–317) |
| only hot turns, without the choice of home | not run | 283 (259–320) |
| only hot turns, and each gateway grants a batch all its rows or none | 355 (285–435) | 178 (71–267) |

- **Early handover.** A turn passes on when its holder's commit has a timestamp. The next holder fetches its tick while that commit lands, and then waits for it as any reader does.
- **Choice of home.** The branch that last had to wait for a turn decides the commit, which frees its rows one durable write sooner. Pipelined TPC-B on two branch rows went from 65 to 77 with slow writes.
- **Only hot turns** saves about five round trips of eight, but the cold rows collide in 3 to 6% of attempts. It was in commit 81c7852. It may win on a slow network, which was not measured.
- **Granting in the gateway** was meant to stop a batch holding one turn while it queues for the next. An earlier series had it 10% ahead with slow writes. It cannot help between gateways, so it was not worth its code.

## Interactive transactions

All transactions whose first statement has the same text now share a limit, first runs too. It falls by a tenth with each conflict and rises with each other end.

| design | as is | slow writes |
| --- | --- | --- |
| limit aimed at 20% failing | 232 (217–246) | not run |
| at 32% | 230 (204–248) | 128 (94–168) |
| at 32%, without guesses, and waiting for busy turns | 221 (184–254) | 112 (46–179) |
| **kept:** at 45% | 261 (203–297) | 167 (130–189) |

A **guess** is a rerun taking the hot turns that it asked for last time, before its snapshot. Guesses with no limit at all made 282 in one run, but 137 against 227 on 4,000 rows. A guess can be wrong, and it upsets the application's order of locking. So it lapses after 100 ms, and is only made in a crowd or after three losses. Beside 50 sessions updating one row, a transaction that paused 10 ms before updating it committed 49 times in 4 s, each on its fourth run. Before, it never did.

What went wrong on the way:

- Those that had waited five seconds were let in regardless. With 2,000 sessions everyone had, and 8 a second committed. They now wait on, and the same run holds about 170. From a cold start it takes 5 s to get there.
- At first a guess waited as long as it took. `sluice bench deadlock` then hung: its usual victim guessed a row whose holder was waiting for the same client. The wait is now limited to 100 ms too, and the figures here are from before that.
- At `READ COMMITTED` only deadlocks fail, and by the time a third do, most are waiting. Counting each as five conflicts gave 135 to 174 a second against 113 to 140.

Moving an exposed transaction's snapshot forward, when it has only read rows that it locked, would remove most of these conflicts. It was not built. The transaction would succeed where PostgreSQL fails it, and see commits made after its first statement.

## Deadlocks

A wait for a turn now sends its probe at once. The waiter that closes a cycle need not be the youngest, so a probe that meets a younger transaction goes on as that one's. In `sluice bench deadlock` a whole cycle fell from 42 to 4.4 ms at the median, and from 86 to 10 ms at p99.

## Result

Three alternating runs of 8 s, or 4 s for pipelines, on a million rows. The later build also has some unrelated changes.

| | before | after | Citus |
| --- | --- | --- | --- |
| interactive, commits a second | 245, 278, 285 | 235, 304, 376 | 4.1, or 11.5 with a `deadlock_timeout` of 50 ms |
| its median and p99 | 25 ms, over 4 s | 0.6 to 0.9 s, 1.8 to 2.8 s | |
| pipelined | 386, 387, 387 | 433, 501, 596 | 15.1 with that timeout |
| interactive at `READ COMMITTED`, from an earlier series | 50, 65, 73 | 144, 153, 214 | 3.1 |
| interactive without skew, 32 sessions | 374, 434, 464 | 466, 493, 500 | 317, from 16 sessions |

Citus ran once each. The interactive rate is a tie with the old design: the gain is in who waits. An even share would give every transfer about 0.85 s. The gateways' limits move independently, and probably drift apart.

Other patterns, in transactions a second, from runs of 4 s. TPC-B is pgbench at scale 2 with 64 clients. TPC-C is the transactions of `test/tpcc` on 4 warehouses with 40 clients. Sluice's TPC-C figures are means of two runs, and the rest single runs. TPC-B ran on commit 81c7852's design.

| | before | after | Citus |
| --- | --- | --- | --- |
| TPC-B, `REPEATABLE READ`: simple, prepared, pipelined | 290, 268, 497 | 339, 299, 688 | 27, 28, 55 |
| TPC-B, `READ COMMITTED` | 356, 431, 405 | 391, 484, 419 | 227, 222, 163 |
| TPC-C, `REPEATABLE READ`: simple, prepared | 451, 466 | 506, 681 | 100, 115 |
| TPC-C, `READ COMMITTED` | 615, 518 | 578, 561 | 235, 243 |

TPC-C's runs differ by up to half, so before and after are a tie. A first pair had prepared statements a third slower after, at both levels.

## The main job is not contended

At 200 and at 2,000 sessions, 0.4 to 1% of transactions were run again. There were 24 to 57 waits for a turn among about 1,800 multi-shard commits, of 34 to 45 ms on average at 200 sessions. The multi-shard p99 there is 330 to 360 ms before and after, and is set by busy processors.

What restarts did cost was a second wait for admission. A rerun now skips it, as a silent retry does. At 2,000 sessions the multi-shard p99.9 fell from 2.3 and 2.5 s to 1.3 and 1.4 s.

## Still open

The limit cannot tell whether running fewer helps. If autocommit writers alone fail over 45% of a kind, that kind runs two at a time on each gateway for no gain.

## Beside 55ffa9f

Choosing the hottest row's shard as the home had cost transfers on 100 rows a shard a fifth, and was narrowed. That loss is gone. These are `sluice bench transfer --rows 800 --sessions 128` on 8 shards of 3, with six quiet cores and the data in memory, for 5 s after 5 of warm-up, in the order old, new, new, old.

| Transfers a second | 55ffa9f | Now |
| --- | --- | --- |
| 2 shards | 2,977; 3,571 | 3,312; 3,454 |
| 8 shards | 563; 559 | 591; 600 |
| 8 shards, pipelined | 731; 797 | 778; 775 |

With a warm-up of 1 or 2 s on busy cores, the new build's shards seemed to take up to half as much again, with or without hot rows. Part of that is standbys starting their spare backends anew after the benchmark's DDL.

## How long a checkout holds the hottest seller

At [full size](where-the-time-goes.md#once-the-gates-refuse) waits for rows were 159 of a checkout's 409 ms. The hottest seller gets 27 credits a second, half of them interactive. A checkout that has such a credit has 2.8 items on average, so 1.4 updates and 2.8 inserts follow it. This table is arithmetic, in round trips.

| An interactive holder that had to wait | Now | Floor |
| --- | --- | --- |
| Its answer waits until the last holder's commit is durable | 1 | 0 |
| Its other shards [confirm their locks](excuses.md#lost-locks) | 1 | 0 |
| That answer, and later `COMMIT`, between shard, gateway and client | 1.5 | 1.5 |
| 4.2 statements, each from the client to a shard and back | 8.4 | 8.4 |
| The votes, their standbys, and the trip to the home | 2.5 | 2.5 |
| All | 14.4 | 12.4 |

A pipeline holds it for about four trips, and for next to none at the floor. So the row is full at 4 ms a trip, and **at the floor it would be full at 6 ms**. A bare trip there took 4 to 7 ms, before any queue for a processor. No shorter path ends that backlog. Only [declared additions](additive.md) do.

| A holder should not wait for | Was it so? |
| --- | --- |
| Admission | Yes. It has its place from its first statement. |
| A beat | Yes at `REPEATABLE READ`. Otherwise its beats are hurried from its fourth batch on. |
| A third durable write | Yes, if it is interactive or has queued: the row's shard is then the home. |
| An epoch on the row's shard | Yes, if someone queues there. |
| An epoch on its other shards | **No**, below ten trips. They do not see the queue, and the row was held through up to 10 ms of theirs. |

Now an attempt that learns of a row which is taken several times a second is `Pressed` on all its shards. By arithmetic that takes 5 to 7 ms off such a hold on a full machine, or about a tenth at full size. It was not timed, since the smaller shapes have no row that is busy enough to show it.

The first two rows of the first table were left. They are a seventh of the hold, and each needs a new argument for what a row count may reveal.

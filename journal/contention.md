# Contention: queue for turns, in one order

*Turns remain. The forecast of hot rows is gone, and snapshots now move: see [attempt](attempt.md) and [shard-core](shard-core.md).*

## The problem

Under snapshot isolation, of two transactions that change one row the later must start again. If it simply does, it meets the next one. With eight rows on eight shards, taken in any order, they also deadlock in ways that no single PostgreSQL sees.

## Method

`sluice bench overload --contested K --sessions N`: pipelined transfers over 8 shards in random order, drawing from K rows a shard, in a closed loop, with every balance checked. 8 shards of one member and 2 gateways were pinned to 8 cores of a 32-core machine that other work kept at a load average of 40 to 110. **Each figure is one run of 3 s.** Like runs differed by up to 30%, so only the large gaps mean anything.

The losing designs are in [contention.patch](variants/contention.patch), which applies to commit bdc032d and picks a design by `SLUICE_VARIANT`.

## Retrying

Commits a second, and attempts for each commit, with no admission control:

| design | K=2000, 16 sessions | 64 | 1,000 | K=300, 16 | 64 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| `blind`: no turns, retry at once | 972, 1.04 | 1,031, 1.17 | **0** | 612, 1.27 | 495, 2.16 | **0** |
| `queue`: each shard queues for turns | 844, 1.04 | 964, 1.17 | **14** | 615, 1.25 | 473, 2.29 | **2** |
| `hotonly`: retries and hot rows take turns in order, then the snapshot | 704, 1.04 | 954, 1.14 | 944, 1.49 | 555, 1.14 | 794, 1.23 | 743, 1.27 |

Blind retry does not degrade, it stops: the servers fell to about one busy core, with everything waiting. Queues alone do not help. A transaction that already has its snapshot conflicts with whoever it queued behind. The gain comes from taking the snapshot *after* the turns.

## When to take turns first

That costs one round trip a shard, one after another, so the first design did it only for retries and for rows lately fought over. I expected conflicts to come from hot rows. Under overload they come from the number of transactions in flight, and no row is hot.

| attempts a commit | K=2000, 32 sessions | K=2000, 3,000 | K=300, 3,000 | K=20, 1,000 |
| --- | --- | --- | --- | --- |
| `hotonly` | 1.07 | 1.91 | 1.29 | 1.06 |
| `always` | 1.00 | 1.00 | 1.00 | 1.00 |
| also while one attempt in eight collides (kept) | 1.08 | 1.35 | 1.05 | 1.03 |
| the same, with the convoy's limit (admission.md) | 1.07 | 1.02 | 1.04 | not run |

`always` was as fast as any of these on loopback. I kept the adaptive rule by reasoning: across machines, eight trips in a row add milliseconds to every uncontended checkout. That was not measured, and `always` is the simpler design if it turns out not to matter.

With both in place, 3,000 sessions got 786 commits a second against 690 for 32 at K=2000, and 632 against 616 at K=300. No admitted transaction took over 1.7 s.

## Writes that name no row

A test with 24 READ COMMITTED batches on a table without a primary key ran out of its 10 s of retries: with no turns, each retry deadlocked anew. Retries of a batch that commits now take a turn for each shard key. First attempts and interactive transactions do not, since a coarse turn held across a client's pause would block work that PostgreSQL would let through.

## One row, and deadlocks

`sluice bench hotrow`, with no retry and no error in any run:

| commits a second | 4 sessions | 1,000 sessions |
| --- | --- | --- |
| autocommit | 865 | 1,461 |
| pipelined | 903 | 1,008 |

`sluice bench deadlock` closed 568 cycles across two shards and two gateways, each with exactly one victim. A whole cycle, setting up included, took 21 ms at the median, 41 ms at p99 and 87 ms at p99.9.

## Interactive transactions

Their rows are not known when the snapshot is taken, so they cannot take turns first. `sluice bench transfer --span 8 --skew 0.99 --random-order` committed about 27 a second with 256 sessions. The clue was that fewer sessions did far better: 104, 159, 200 and 122 a second with 2, 4, 8 and 16.

The first remedy queued only the transactions that followed a conflict's 40001, and made 123 to 259 a second. It was unfair, and [hot rows](hot-rows.md) has what replaced it, along with quicker handovers and deadlock probes.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Turns and backends

A statement that changes or locks one row, named by a unique key, first takes that row's *turn* on the shard. Transactions queue for a turn oldest first, and take no backend to do so. Every other turn may go to one that holds a row which others wait for, so that one row's backlog does not spread. When the turn comes, the snapshot moves past the holder's commit if it can. See also hot rows.

- **A transaction that holds other things can find the queue full**, and is retried or gets 40001. Those that hold nothing always fit.
- **A retry takes all its rows first**, in one cluster-wide order and before its snapshot, so it seldom deadlocks and cannot conflict over them. Rows with a backlog come last in that order. A first batch on several shards retries after 30 ms of waiting, or starts in order while one in eight like it meets a busy row. A batch that commits also takes a turn for each shard key that it writes without naming a row.
- **From its second retry on, a write that names no row reserves its tables and shard keys.** It waits up to a second for their present writers before it takes its snapshot, and new ones wait for it. Whoever is waited for by others goes on.
- **A rerun after 40001 first queues for the rows that it lost**, if it repeats its first statement. It waits only while that queue moves, and gives up a turn that it has not used within a second. After a full queue it waits for one of eight places in it, so that the row stays busy.
- Retries and reruns keep the transaction's age. From the second retry on, a random pause of up to 150 ms comes first.

A shard's backends (`--max-backends`, 128) are shared so that waiting writers cannot lock others out. New writers may fill three quarters of them, and transactions that have begun seven eighths. The rest are for reads, and for a few transactions that come whole with their commit. Long transfers get a quarter together, and one session 8. A role that has under 4 counts as begun. A transaction's first statement on a shard waits for a locked table without a backend, and so it does for rows while backends are short. Each time that another locker overtakes it, it keeps its place and a backend twice as long, from 100 ms. A row's queue is full at 64 waiters that hold other things, or at 8 while over half the backends are in use, there or on a shard where the waiter keeps one.

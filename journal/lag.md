# Why did a failover, a restart and another writer's commit grow with the data?

## Three problems

| Seen | Cause |
| --- | --- |
| A standby with a slow disk fell 380 MB behind and was called caught up. Its primary died, and the shard was down for 128 s. | Only the primary kept WAL for it, so it had to copy everything before the new primary could commit. |
| Beside an `UPDATE` of 300 MB behind 500 Mbit/s, another writer waited 19 s, and both got 08007. | All commits share one log, and nothing held the bulk writer to the speed of the link. |
| After a whole shard's crash, it read a table of 781 MiB before it served. | The former primary looks for pages ahead of its WAL, and it has the longest log, so it won. |

## WAL for laggards

Every member has a slot, `laggards`, that outlasts restarts and promotions. The primary works out the oldest position that another member lacks, and tells each standby, along with its own lag. A standby moves the slot in steps of an eighth of `max_wal_size`, since each move costs a login.

A larger `wal_keep_size` would only move the limit, and take that much disk for ever. Copying a standby's slots at its promotion would miss the primary that restarts and wins again.

Lag is the age of the oldest WAL that is not replayed, as well as its size. Bytes alone mislead: 64 MB are half a second on one disk and 13 s on another. Past 5 s a standby is not `caught_up`. It still counts in an election, since a slow failover is better than none.

## Holding bulk writers

| Way | Verdict |
| --- | --- |
| Delay requests in the node | One statement can write gigabytes. |
| Vacuum's cost delay, or a cgroup | The first covers only vacuum. The second needs rights that a node seldom has. |
| Delay the page guard's answers | An update of cached pages may make no guarded call, and the guard can be off. |
| **Stop the backend by a signal, in short holds** | Chosen. |

We had [rejected signals](replication.md#options) for senders, because a stopped process may hold a lock. That is still so. But here the choice is between a hold of 10 to 250 ms, which now and then catches a lock, and a queue of many seconds. The next hold comes only after the process has run again.

The log may be ahead of what is durable by 2 MB plus what became durable in the last 200 ms. So the queue is a time, whatever the link's speed. It may be ahead of a standby's replay by 64 MB. A standby that comes from further behind gives writers half of its progress, and one that has got nowhere for a second holds nobody back, or a hung disk would stop every load.

PostgreSQL does not say who writes WAL. We take a vacuum, or a transaction that has written, once it has used 5 ms of a processor while the log grew fast. Short transactions never get there.

One shard of three on four shared cores, an `UPDATE` of 280,000 rows of 1 kB, and another writer that inserts a row every 50 ms. `tc` limited what the primary sent to both standbys together.

| Link | Shared buffers | Build | The update, s | The other's median, s | Its worst, s |
| --- | --- | --- | --- | --- | --- |
| 500 Mbit/s | 1 GB | before | 12.2 | 4.34 | 4.78 |
| | | paced | 12.2 | 0.27 | 0.33 |
| | 128 MB | before | 14.9 | 0.14 | 1.13 |
| | | paced | 12.3, 12.3 | 0.24, 0.26 | 0.31, 0.30 |
| 100 Mbit/s | 128 MB | paced | 66.6 | 0.61 | 1.29 |
| loopback | 1 GB | before | 4.5, 4.3 | 0.02 | 0.06 |
| | | paced, a flush at every look | 6.9, 6.2, 7.2 | 0.005 | 0.03 |
| | | paced, as it is now | 5.2, 5.0 | 0.02 | 0.10 |

The rows with a limited link are from before the last change. Nobody got an error in any run. These cores wrote too slowly to repeat the 19 s.

### What went wrong

- **The first version held nobody.** It asked for the log's end between two holds, on the connection that also moves slots. That query once took a second, in which the writer ran free. Looks now have a connection and a goroutine of their own.
- **It slowed a bulk write on a free link by half**, with no hold at all. We suspected the limit. It was the flush at every look, which cost all three members a sync each 10 ms. A flush now waits until the writer has used half of its room.
- **A slow standby was worse than a dead one.** When short transactions alone outran it, every writer of over 5 ms was held for as long as that load lasted, and an update of 0.2 s did not end in 15 s. A standby that loses ground for three seconds in a row is now left behind until it has caught up. One that only just keeps up with the short transactions still leaves bulk writers very little.
- A primary with no standby yet held its writers for good. Pacing begins with the term's first durable record.

## A restart that reads no files first

| Way | Verdict |
| --- | --- |
| Let the page guard find pages ahead of the WAL, as they are read | This was the plan. But once the new timeline has passed a page's position, only a record of *every* page written since can tell. The bounds are no such record: hints, visibility and the maps move a page's position and not its bound. A second record would have to survive a second crash, or make a sound disk count as the shard's one lost disk. |
| Skip a stretch of positions at the promotion, so that such pages stand out for ever | Nothing bounds how much WAL was lost. |
| Read only the files that changed in the last second | Under load that is all of them. |
| Promote the former primary, and hand over before it serves | Its own logins could log a bad page's image. |
| **Let a standby win** | Chosen. The search stays as it was, so nothing new can give a wrong answer or a false alarm. |

A former primary that has read for a second reports as *unread*, and goes on reading. The standbys fetch the end of its log through the verifying reader, and write it into their own segments. PostgreSQL makes and recycles none while it has no receiver. They report again, and a tie goes to a member that is not unread. The former primary follows when it has finished.

That makes a member report twice in a term, and it may have won by its first report. So it leads only if its second fence has found no less. The simulation has that as a planted bug.

With the table of 781 MiB read at 50 MB/s, `sluice up` returned after 7.3 s on busy cores, when 56 MiB had been read. At first it took 44 s, although the shard had long served: `up` waited for every member, and now leaves out one that reads.

## By size

`BenchmarkLargeShard` found nothing more that grows between 1 and 10 GB; the manual has its [figures](../docs/failover.md#how-long-it-takes). The files were in memory, so a real disk's cold reads and syncs are not in them. At 10 GB the three rounds with a slow standby took minutes while the shard served.

| Suspect | Finding |
| --- | --- |
| The former primary's return | It took 10 to 18 s at 10 GB, on overloaded cores. |
| The brake, or retries after conflicts with the other updates | At 1 GB, with as many conflicts as 10 GB has, the update took 8 to 11 s and was held for 3 s at most. |
| **The update's plan** | The table had no statistics, so `k < 42700` counted as a third of it. Plain PostgreSQL with the same `work_mem` uses the index for a file of 1 GB, and reads all of one of 10 GB, where its bitmap would not fit. Each of those 1.2 million reads waits for the page guard. |

The benchmark now gives both bounds. It has not been run at 10 GB since, so that cause rests on the plans alone.

## What is left

- With another member down, the former primary is needed for every commit, and the shard waits for its reading.
- A query that writes only hints, or many short transactions, are not held. A standby that cannot keep up with those is reported.
- A node that is short of processor time wakes late, and its writers run meanwhile. On cores with three times the work that they could do, a writer of 1 GB/s got 365 MB ahead of a slow standby. The longest hold was 100 ms then.

## A writer that was not held

On an overloaded machine, `TestBulkWriterWaitsForASlowStandby` once ended 273 MiB behind, where about 65 is usual. The whole write took under two seconds, early in a term. The pacer had to connect before its first look, so it now does that at the term's start. That this was the cause is a guess: a standby that gets no processor for a second is also let go.

The test itself assumed that the node and the standby get a processor in time. It now writes on, up to 1.5 GB, until the lag is back under the same 160 MiB, which it never is beside a free writer.

That no longer bounded the peak, so it became a test of its own, `TestBulkWriterThatGetsAheadIsHeldAgain`. The first test now allows 160 MiB at every step. Its writer adds 3 MB only when the node has just answered and the standby has moved within half a second, so whatever starves those two stops it too. It ends after 5 s of holds, not after an amount. On overloaded cores the peak was 67 to 84 MiB in four runs, and without the limit for replay both runs failed. A first version, with steps of 1 MB, could not fail there: the slowed standby kept up with it.

## A share for bulk writers, and a shorter queue

A standby that only just kept up with short transactions stayed 64 MB behind, so bulk writers got only its surplus: a write of 0.2 s took 14 s. The lag was not their doing.

| Way | Verdict |
| --- | --- |
| Spare each transaction its first quarter of a second | A backfill in batches would never be held. |
| Forgive the lag that is there when a bulk write begins | The same, if it pauses between batches. |
| **A credit for all bulk writers together** | Chosen. The second 32 MB of lag are drawn from it, and half of the standby's progress refills it. |

PostgreSQL does not say who wrote what, so the writers are charged with the log's growth while any exists, except while they wait for credit and use next to no processor time. We first spared them the growth during every hold. But a writer runs for a moment between two holds, and behind a slow link that was all it wrote: the simulation ended 93 MB behind.

Then the test failed again, under a load of 160: the lag grew to 1 GB, and another client's commit waited 17 s. We found two causes by reading. A node that woke late let the writer run, three such seconds counted as "outrun", and that verdict freed the writer for good. It now rests only on growth that the writers were not charged with. And a writer that got no processor within 2 ms of a hold was held again, with any lock that it had. The node now waits while it is runnable.

The price: while short transactions take over half of a standby's speed, a long bulk write makes its lag grow.

The allowance of 200 ms for what is not durable was a standing queue, which each other commit waited out. It is now 40 ms and twice the quickest round trip to the standby. The method is as above, with 32 MB of buffers, a row every 20 ms, and one run each on crowded cores.

| Link | Allowance | The update, s | The other's median, s | Its worst, s |
| --- | --- | --- | --- | --- |
| 500 Mbit/s | 200 ms | 19.9 | 0.27 | 0.40 |
| | by the round trip | 20.3 | 0.056 | 0.14 |
| loopback | 200 ms | 10.0 | 0.014 | 0.10 |
| | by the round trip | 9.3 | 0.014 | 0.08 |
| 200 Mbit/s, with a router's queue of 1 s | by the round trip | 55.8 | 0.29 | 0.47 |

## Exports on a full link

A result may have 1 MiB on its way. At 200 Mbit/s four of them cost another writer 9 ms at the median, so we thought that enough. Then `sluice verify --faults full-link` stopped a shard's commits for 4 s. Answers share their connection with those rows, and pings their queue.

A gateway now times a result's credits until the first rows that needed them. It halves the window when that takes 40 ms longer than the quickest did, and doubles it only within 10 ms of that. Marking packets would need routers that obey, and would not help the answers on the same connection. Holding all rows while replication is slow would punish exports for a standby's disk.

| Four exports at 20 Mbit/s, queue of 200 ms | The other writer |
| --- | --- |
| Fixed windows | The link broke in both runs, and the exports got 40001. Until then, 1.6 s at the median. |
| Windows by delay | 0.11 s at the median and 0.64 s at worst. The exports filled the link, and all ended well. |

One export of 280 MB on loopback took 3.4 s before and 3.0 s after.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Lag and bulk writes

`sluice status --json` gives each standby's `lag_bytes`, the WAL that it has not replayed, and `lag_seconds`, the age of the oldest of that. A standby that is over 5 s behind is not `caught_up`, and is unhealthy. It can still take part in an election, and the shard then waits for its replay.

All commits share one log, so a bulk write could put seconds of WAL in front of everybody else's. The primary therefore stops its backend for 10 to 250 ms at a time, while

- more WAL waits for a standby's disk than 2 MB and what it takes in 40 ms and two round trips, or
- a standby's replay is over 32 MB behind, and bulk writers have used up a credit of 32 MB more. Half of that standby's progress refills it, so they get half of its speed even while short transactions keep it behind. One that has made no progress for a second, or that short transactions alone outrun for three, is not waited for.

So a load runs at the speed of the slowest standby. That covers vacuums, and transactions that have written and used 5 ms of a processor. `sluice_member_paced_seconds_total` counts the holds. Beside an `UPDATE` of 300 MB behind 500 Mbit/s, another writer waited 0.06 s at the median and 0.14 s at most ([method](lag.md#a-share-for-bulk-writers-and-a-shorter-queue)).

A large result gives way too. Its gateway lets the shard send less ahead whenever its rows have queued for over 40 ms, so they keep neither the WAL nor other answers waiting for long.

# Epochs, a cache of reads, and what else the new core was made to save

The cache of reads has since been deleted.

All figures are server CPU for each statement of the main job, with three members a shard. Unless a row says otherwise, two clusters of 3 shards ran at the same time on a *busy* 32-core virtual machine, each offered 6,000 statements a second for 8 s, with fsync on. Processes that a change does not touch then differ by 1 to 3%, and a whole run by 20% from the next.

## Flushes

A checkout causes over five flushes of the WAL. Each puts a backend to sleep, and most cost a trip to a standby.

| Way to gather them | Against | Change in each pair of runs |
| --- | --- | --- |
| Epochs of 5 ms | nothing | -7.3%, -7.6% |
| Epochs of 5 ms, with a `commit_delay` of 0.3 ms | a `commit_delay` of 2 ms | -4.5%, -0.5% |
| The same | epochs alone | -1.4%, +0.7% |
| Epochs of 10 ms | 5 ms | -5.8%, -2.8%, for 6 to 9 ms on the median of multi-shard transactions |
| Epochs of up to 6 ms, as built; 8 shards on 10 quiet cores, 400 sessions in a closed loop, one run each | nothing | 329 µs against 370, and 25,900 statements a second against 22,900 |

In an epoch the home commits with `synchronous_commit = off`, and the node starts all waiting `PREPARE`s and `COMMIT PREPARED`s together, since those flush whatever the setting. When they have ended it asks once for the standby. Nothing else changed: the outbox already held every answer until its position was durable.

`commit_delay` gets most of that with no code. It lost because it cannot follow the load, and because a backend sleeps through it with its row locks. Epochs cost latency too, so their length follows idle processor time: none above 40% idle, 6 ms below 15%. A shard with fewer than four branches never waits, and an epoch that keeps a row from a waiter lasts 1 ms.

Our first runs showed no gain, and even a loss of 4%. Other work had saturated the machine, and commits that queue for a processor gather by themselves. Runs on noisy 8-core machines at 72% load showed none either. So the gain is real only near the knee, and with a few thousand statements a second on each shard.

## The tail

We timed every state of every branch on 8 shards of 3, on 10 quiet cores at 18,000 statements a second, for 8 s after a warm-up.

| | Multi-shard p99, ms | Waits in the outbox over 20 ms, of 43,000 |
| --- | --- | --- |
| As it was | 73, 58, 75, 172, 98 | 162, 265, 136, 456, 283 |
| A transaction over 15 ms old hurries the epoch (`old-transactions-hurry`) | 104, 60, 80 | 424, 215, 208 |
| That, and standbys with `wal_init_zero` off; one run | 53 | 2 |

Hurrying made 40% more epochs and no gain that stands out from the noise, so it was left out. The slow waits were both standbys filling a new segment at once, so they no longer do. Until segments are recycled, each of a standby's flushes then also writes the file's metadata. That did not show: a wait in the outbox took 3.1 ms on average either way.

## Reads

**A cache of keyed reads** gains 1 to 1.5%, less than the 4% that we expected. The events that are browsed most are also sold most, so only about a third of browses hit in short runs, and a fifth of all quick reads. It was meant to be exact: the planner said that the statement depends on nothing but its rows, the ledger that no commit had touched its keys, and the core that nobody may have locked a table against readers. It [lost updates](bugs/read-cache-loses-update.md) all the same, and is gone.

**Reads that wait for company** (`reads-ride-together` in [variants](variants/README.md)) were to show what one dispatcher could gain by chaining work on backends that are awake. Waiting 2 ms took backends' context switches from 1.54 to 1.42 a statement, and changed CPU by -0.3%, +1.7% and -3.4%. That is all that chaining could save on reads, so the dispatcher was not built.

**Using a read's branch again**, with one look at the lease for a whole batch, took the node from 14 and 17 µs to 12 and 14 on point reads. A branch is 2 KB, and allocating and collecting them had been 18% of the node's profile.

## The outcome row

Leaving it out, which is unsafe, saved 3.7, 7.4 and 7.2%: more than it used to, since the rest has shrunk. It was a `SELECT` that called a PL/pgSQL function with the superuser's rights. A plain `INSERT` had been turned down because any role could then forge rows. A rule on a view gives both: it has its owner's rights, checks the token, and is planned into the statement. That saved 3.3%, -0.6% and 3.3%.

## Not built

| Idea | Why not |
| --- | --- |
| An event loop in the node | Half of the node's time is the kernel's sending and waking, which a loop keeps. Go's scheduler and the reads that find nothing are about 6% of the node, which is a fifth of the whole. |
| Statements and the home's commit in one write | The timestamp would precede the locks, so a decided commit could wait for a lock while readers wait for it. |
| No import where PostgreSQL's own snapshot is the same | It is the same only on the first statement's keys. Later statements would restart where PostgreSQL does not. |
| Marks on demand | A mark rides in the same `SELECT` as the position in the WAL, which is needed anyway. |

## On a slow network

*This was in the product for a while, beside [patient clients' epochs](patience.md), and was [taken out again](#why-it-was-taken-out).*

On 64 shards of separate machines, four fifths busy, there were 16,300 epochs a second for 18,300 commits. They saved hardly a flush, in order to spare a few milliseconds of transactions that spent 70 on links.

The machines' speed drifts, so variants took turns every 6 s within one run. First on 16 shards ([patch](variants/far-epochs.patch)), in two runs, the first of them overloaded:

| Variant | Members' machines, ms of processor time for each commit | Epochs a second | Median latency in the second run, ms |
| --- | --- | --- | --- |
| As it was | 4.05; 4.11 | 3,400; 4,100 | 30 |
| The lazy standby is fed after 30 ms of waiting, not 10 | 4.32; 4.03 | 3,200; 5,000 | 23 |
| That, with epochs twice as long, and 5 ms when hurried | 4.20; 3.89 | 2,100; 2,900 | 26 |
| That, with epochs always of 20 ms, and 10 when hurried | 3.83; 3.66 | 1,300; 1,300 | 29 |

I had guessed that slow acknowledgements were making both standbys eager. The second row shows no gain from that, and was dropped.

On one machine such epochs would cost the main job its p99. So they grow only with the round trip to the nearest member on another machine, which a primary measures anyway, from 1 ms on. There a p99 of 50 ms is out of reach already. On 64 shards in overload, with the change off and on in turn:

| | Off | On |
| --- | --- | --- |
| Commits a second, in alternate slots | 14,480; 14,080 | 15,680; 15,640 |
| Busy cores of the members' 112 | 82.4; 83.5 | 81.7; 82.2 |
| Epochs a second | 14,700; 15,000 | 7,400; 7,200 |
| Writes to disks a second | 94,000; 97,000 | 70,000; 70,000 |

### Why it was taken out

That gain was against epochs of about 6 ms. Patient clients have since had 10 ms, and hot rows cut any epoch short. [Three runs on one set of machines](where-the-time-goes.md#with-a-window-for-each-machine) then gave:

| | With it | Without | With it |
| --- | --- | --- | --- |
| Time stolen from the members, % | 9.6 | 11.4 | 14.7 |
| Epochs a second | 6,700 | 10,400 | 5,800 |
| Flushes a second of a members' machine | 1,740 | 2,010 | 1,510 |
| Goodput | 123,400 | 119,400 | 111,400 |

So it did what it was built for, and a line through the outer runs gives 119,200 for the middle one. Behind 4 ms of the rig, with five shards in memory and 13 turns of 3 s each, a closed loop made 7,200 with it and 7,010 without, while the turns ranged from 5,800 to 8,900. It also let a contested row wait 10 ms for an epoch in place of 1. The code is [a patch](variants/epochs-by-distance.patch).

# A failover at the peak

## The problem

In ten minutes at a p99, only 6 s worth of transactions may be late. A killed primary cost 0.9 s of outage and 2 s of backlog, and a fresh cluster lagged for 10 to 30 s. [The last entry](node-cost.md#what-is-left) blamed cold backends. That was a part.

The benchmark now adds up each stall's **worth**: how many seconds' transactions it made late. Unless a section says otherwise, its figures are single runs of 2 shards of 3 on three cores of a crowded machine, at 2,500 to 3,300 statements a second, with the files in memory. Trust their counts and their order of events more than their times.

## A stall started every backend

The pool rests between two connections while processors are short. Yet each shard had all its 128 backends within a second of a load's start. I guessed at a stale measure of idle time, and logged why each was started.

The load of the data had left 13 backends that were private to sessions which had ended. "An idle one does not suit" was a reason to connect at once, meant for a tenant whom no backend can serve. So for the 15 minutes that those stay, nothing restrained the pool. Any migration does the same.

Now that holds only for a demand which has seen no suitable backend come free. And a backend that has served a thousand times is lent before one that has not. By recency alone, a stall shuffled cold backends to the top.

Not built: a pool that never grows while processors are short. An open transaction keeps its backend, so a backlog does need more, and [longer rests lost](tail.md#each-change-by-itself).

## The lease

Standbys waited out a lease of up to 735 ms for a primary whose process had ended. [No answer rests on the lease](proof-of-a-term.md) any more, so that wait is a second line of defence.

| Option | Verdict |
| --- | --- |
| Never wait | Gains nothing when a machine dies, since suspicion takes longer than a lease. |
| Do not wait after a broken link | Any reset would give up the second line. |
| **Do not wait once a new connection is refused** | Chosen. Only a dead process or a rejecting firewall does that. The simulation has such a firewall as a fault, and it equals a jump of the standby's clock. |

## A killed node took most of a second to die

That alone would have gained little. With 8 shards at 12,000 and 15,000 statements a second, the standbys were fenced 0.98 and 0.72 s after the kill, though a fence took 20 to 35 ms. They had not heard of it.

The kernel's stacks of the dying process showed why. Linux frees a process's memory before it closes its files. `Pdeathsig` told PostgreSQL when one thread had ended, and so all its backends began to exit, on the one processor that they share with the node. Each takes 3.7 ms to unmap the shared buffers, and the node had one turn in 129.

| | From the kill until connections are refused |
| --- | --- |
| As it was | 115 ms |
| PostgreSQL is signalled by the close of a pipe | 130 ms |
| That, and the listener and its links have a second, high descriptor | 18 ms; 19 ms |

The first step alone failed, because files are released from the highest descriptor down. The backends' sockets went first, which made them exit just the same, and the node then slept to release its `inotify` instance. That order is how Linux happens to work. If it changes, only time is lost.

The pipe is tied to the postmaster just after its start. A node that dies in that moment leaves a standby with no upstream and no port, which its next start ends.

## Spare backends

A connection to a standby outlasts the promotion, with its catalogs and plans. A standby can plan `INSERT` and `UPDATE`, and `Bind` plans without running anything. It refuses `SELECT FOR UPDATE`, but only after it has kept the plan.

- **Real values, six times.** PostgreSQL weighs a generic plan against the first five custom ones, so made-up values could fix a bad choice for good. The primary samples one request in 64.
- **Both standbys,** since the position decides who wins. That doubles the cost.
- **No stored code,** so a spare can serve any session of its role.
- **The catalog is compared** before the first spare is started and when the term starts. A backend keeps its role's defaults, and a prepared statement its result's types.
- **One statement each 100 ms.** Sixteen standbys on one machine would otherwise spend 8 s of processor time, by reckoning, just as a peak begins.

Not built: loading pages ahead. In the first three seconds of a load on fresh data, the page guard took 3.5% of all processor time, reads 1.5% and page faults 3.4%. Fifteen seconds later it was half of that. Forcing generic plans would save five plans in six, but ruin some statements.

## The first checkpoint

On PostgreSQL 15 a new primary [asked for a checkpoint at once](failover.md#rewinding-on-postgresql-15). That wrote 240 MB in the 0.7 s in which it had its backlog. A busy primary with much to write now lets it keep its pace. If it fails too before that ends, it needs a copy.

## The whole job

Eight shards of 3 and two gateways on ten cores, at scale 0.125 with 2,500 sessions, four exports, 5 s of warm-up and both kills. "After" is 3ac36cda. The third row is 7085f9a6, and the first two are older. "Stolen" is the share of a core that the host took from those ten. The times from the kill are by the nodes' logs, and up to 0.1 s too short.

| | Rate, and seconds | Stolen | Kill to fence, s | To serving | Multi-shard late | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 12,000; 210 | 17% | 0.98 | 1.35 | 39% | 67,321 |
| Before | 15,000; 120 | 39% | 0.72 | 0.96 | 57% | 184,276 |
| Before | 12,000; 90 | 121% | 0.66 | 1.00 | 66% | 6,732 |
| After | 12,000; 90 | 45% | 0.01 | 0.46 | 30% | 5,665 |
| After | 8,000; 600 | 8% | 0.01 | 0.25 | 4.2% | 0 |

The outage is clearly shorter. The late shares mostly follow the host, so they prove no gain, and **the spares, the pool's rule and the paced checkpoint have no figures of their own.** The benchmark's `failover ms` fell less, from 1,056 to 956 and 658, since it first waits for the dead primary's processes to go.

In the long run the primary's kill was not among the 14 worst stalls, so it was worth under 0.35 s.

## What is left: the gateway that survives

| In the long run | Multi-shard late |
| --- | --- |
| The first 20 s | 2.1% |
| From then to the gateway's kill at 200 s | 0.8% |
| The four seconds of that kill | 1.6 s worth |
| Each 20 s from 220 s on | 2.8 to 9.2% |

The later stalls came on all shards at once, with `link` as the longest wait of nine in ten, and 3.7 cores idle. That is how a stalled gateway shows. The survivor needs about one core, which is where it [keeps trying one thread in place of two](seats.md). That is a guess. [A patch](variants/keep-second-thread.patch) for f8b9027b makes no such try while the machine has room. It was never applied: [two threads were too few as well](ten-minutes.md).

Each of the 1,250 logins reads the catalog's version on shard 0, unless it can share a read. I took that query for one that is planned each time, and split it so that it could not be. A login's time on the shard was 926, 876 and 990 µs before, and 891, 1,037 and 1,184 after, so that was dropped.

A change of timeline still removes the spare WAL segments, and an audit still starts parallel workers at the peak. Neither was priced.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Spare backends

A standby keeps backends ready for its primary's work, so that after a failover the backlog does not wait for dozens to start and plan. They plan the primary's 32 most frequent statements, with values that clients have sent, and run none.

| | |
| --- | --- |
| How many | Twice as many as the primary usually has in use, from 8 to 32, and an eighth more for the node itself. None while the primary has fewer than 8. |
| Which statements | Those that run no stored code, are under 4 KiB with their values, and have run about 300 times. |
| Ready | About a minute after a load of a dozen statements begins, and later on a machine that is full. Its members together spend at most 4% of its time on this. A change of the schema, a role or a role's settings begins that anew. |
| Closed | 15 minutes after the last such statement. |
| Metric | `sluice_member_spare_backends` |

A standby's shared buffers hold only the pages that it has replayed. Pages that the primary only reads are not loaded ahead.

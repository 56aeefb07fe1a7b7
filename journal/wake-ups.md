# Wake-ups: where the CPU goes

## How we knew

The first whole system was no faster than Citus on writes: 461 µs of server CPU a statement against 445, on the same 6 cores. The profile was flat. No function of ours reached 1%, and the top entries were the kernel's wake-up and switch paths. Each hop woke a process that did a few microseconds of work on cold caches. Go's monitor thread alone took 4% of the machine.

So we looked for fewer wake-ups, not faster code. The figures are server CPU for each statement in µs, from [variants](variants/README.md).

| | point reads | 2-shard transfers | main job |
| --- | --- | --- | --- |
| as built (six runs) | 127 to 143 | 828 to 1,005 | 375 to 446 |
| `link-writes-each-frame` | 146, 155, 158 | 828, 942, 990 | 394, 396, 403 |
| `normal-scheduling` | 126, 138, 142 | 979, 1,051, 1,115 | 425, 468, 499 |
| `standard-sockets` | 147, 148, 172 | 868, 1,075, 1,156 | 377, 444, 458 |

## What was kept

- **Coalescing on links** saves about 15% on point reads, and nothing that shows on writes. We had expected it to be the main gain. With 8 shards and 64 sessions, few frames for one shard are ever ready together.
- **The batch scheduling class.** By default a woken process preempts the one that woke it, so nothing ever gathers. Nodes and their PostgreSQL now run in `SCHED_BATCH`. That saves about 12% on writes, and an idle machine is unaffected.
- **Raw socket calls.** Go treats each system call as one that may block. Ours cannot, so they bypass that bookkeeping. Go also watches every socket for room to write, and a Unix socket reports room each time PostgreSQL reads: one useless wake-up for each request. `socket.Local` avoids it. Together they save about 12%.

Commit 6dd9831 is the system before the last two.

## More backends made it slower

Just above capacity, goodput fell to under two thirds of the offered rate, and 8 shards had over 1,000 backends. Requests waited, so the pool grew, so the CPU went to starting processes with cold caches, so requests waited. The pool now rests between connections for eight times as long as the last one took, unless no backend comes free at all. At the same offered rate on the same machine, goodput rose from 6,301 to 8,524 of 10,000 statements/s, with 558 processes (one run each).

## A cycle that no probe saw

With 600 clients on 16 backends a shard, the system stalled for 5 s at a time. Our first guess was batches holding a backend on one shard while they queued on another. Giving those less patience did not help. `pg_stat_activity` showed free backends beside the stall: a new transaction held a turn and waited for the share of the pool open to new work, while those with backends waited for its turn. Now a request gives up within 250 ms if the pool is exhausted and it holds something that others may need. In four pairs of 8 s runs, commits went from 201, 246, 1,758 and 1,845 to between 2,091 and 3,717. Two of those four, 3,105 and 3,717, were on a first version of the fix that gave up sooner.

## Small things, measured in pairs

Runs on one machine differ by a quarter, which hides any small gain. So from here on the builds ran *at the same time*, on the same cores, each at the same fixed rate. Their CPU time then differs by about 1% when they are the same program. Figures are the change in server CPU, over three runs on each of one to three machines.

| Change | Writes | Main job | |
| --- | --- | --- | --- |
| The snapshot file is written without Go's bookkeeping | -1 to -11%, median -4% | not run alone | kept |
| The outcome row is a plain `INSERT` | -1 to -5% | not run alone | lost |
| Marks and xids come by PostgreSQL's function-call message | +4 to -3% | not run alone | lost |
| All three (`cheaper-bookkeeping`) | -6 to -11% | +2 to -12% | |
| A backend prefers the statement that it ran last (`backends-by-statement`) | +2 to +3% | +2 to +6% | lost |
| Reads wait 2 ms for others (`reads-wait-for-company`) | not run | -1 to -5% | lost |
| `GOGC=400` | not run | -3 to +7% | lost |

The first surprised us. The write itself is cheap, but any ordinary system call wakes Go's monitor thread, which then polls. A raw write to a disk could stall the node's only thread, and its leases with it, so the files moved to `/dev/shm`.

A plain `INSERT` would need every role to be allowed to write the table, with a keyed tag to tell forged rows from real ones. After an error, a function call leaves it unclear how many replies will follow. Neither is worth so little. We had been sure that a backend which keeps to one statement would have warmer caches. It was the other way round: the backend used last is the warm one, whatever it ran.

## What is left

In the main job PostgreSQL takes about 55% of the server CPU, the shard nodes and the gateways about 20% each, and half of our own share is the kernel sending and waking. A write transaction of three statements wakes a server process 20 times. One plain PostgreSQL does the same job with no second hop, no prepares and one set of caches. [Cores](cores.md) made each wake-up cheaper, and [commit](commit.md) has what bounds their number.

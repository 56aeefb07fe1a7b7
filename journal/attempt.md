# The gateway's attempt

How does a gateway decide what a transaction sees, when it commits and when it tries again? The shard's half is in [shard-core](shard-core.md).

## The problem

On 388c4e5 those decisions were spread over 15 files of blocking code, which no simulation ran, and every snapshot fault that was found lay there. A commit that travelled with its statements bypassed the Coordinator. Contention had over 20 mechanisms, among them a forecast of hot rows, limits on "rivals" and convoys, and a window shared by all congested shards. On 160 cores that window refused 11,000 transactions a second with a third of the cores idle. [Its figures](contention-388c4e5.md) are kept to compare with.

## The shape

Package `attempt` is one state machine. An operation moves through stages, and each stage waits for a list of calls and perhaps a tick. Rows never enter it: it only says which statements' results are *released*.

| choice | what was taken | why |
| --- | --- | --- |
| Effects as a returned list, or an interface | An interface whose methods neither block nor call back | Opening a stream returns its term, which the very next Request needs. A list would have made that a second step. |
| Who steps it | Whichever goroutine has the event | The session's goroutine used to wake for the tick and for each vote. Then it woke once for a commit, until [a missed wake-up](bugs/copy-with-reading-trigger-hangs.md) made it wake after every step. |
| Timers | None. The scan for the oldest snapshot also finds overdue attempts | Every deadline is 100 ms or more away, and almost none is reached. |

That scan first visited each session's `Txn`, and took 2.7% of a gateway's processor time with 500 sessions, nearly all of it cache misses. The two words that it needs now lie side by side.

## The snapshot

**It moves only to escape a restart.** Moving whenever a shard is reached would make every earlier branch's import stale, and add restarts that PostgreSQL does not have.

**Who checks a move?** I first planned to let a shard move at will, hold its results, and check the other shards meanwhile. That saves one trip of three, but buffers results of any size. Now a shard moves by itself only if it holds all that was seen. Otherwise it runs nothing and says how far.

**A late snapshot is not free.** A branch that began without one runs at PostgreSQL's `READ COMMITTED`, and can show an earlier state only if nothing has changed since. So "write, read, read again" on a busy table would fail where it never did. A whole transaction in one batch can be judged in advance. For interactive ones the gateway remembers, by first statement, whether the last 16 read on such a branch, and one mistake costs 4,096 commits of distrust.

I thought that this could also replace the special case for a leading `LOCK TABLE`, and deleted that. An existing test showed the price: after `LOCK t`, a second read of another busy table got 40001. It is back, as `anchor.go`. DDL and advisory locks take a snapshot inside PostgreSQL, so they cannot have it.

### What I got wrong

| assumption | how it failed | now |
| --- | --- | --- |
| A row that the attempt has locked cannot change | Its shard failed over. Another transaction changed that row and a second one, and the client saw half of it before its 40001. `sluice verify` met that about once in 40,000 transactions. | Before a later commit is shown, each other branch [is asked](excuses.md#lost-locks). Asking always would double an interactive checkout's messages. |
| A fused pipeline's rows can be read as they come | A lookup fenced it, its participant rolled back, and the home's statements saw what followed. | They are withheld until the commit, and any error is met again by an attempt that does not fuse. |
| An error cannot harm the results before it | PostgreSQL frees a branch's rows at its error, while an earlier statement of the batch may still be waiting on another shard. | A failed branch stops any move, and a batch that locks rows on several shards takes its snapshot unless it is fused. |
| A missed row only costs a retry | After a leading advisory lock every retry was late too, and missed again. The simulation found it. | Such a statement is fused only while a retry can change course. |
| A retry helps a migration that began with a write | Its branches had imported before the DDL's lock was granted, on every attempt. | The retry of a transaction that changed the schema imports nothing, and [locks its tables first](ddl-locks.md#a-migration-that-reads-first). |

## What each shortcut gains

`pellbrook --scale 0.01 --sessions 2500 --rate 18000 --exports 0`, 8 shards of three on 10 cores of an otherwise idle AMD EPYC virtual machine, with fsync. Runs of 5 s follow each other on one cluster, with [switches](variants/attempt-switches.patch). The rate is near what those cores hold, so tails vary widely. The first round of the upper four rows was disturbed by the host, and is left out.

| | µs a statement | multi-shard p99, ms | pipelined checkout's p99 | client restarts |
| --- | --- | --- | --- | --- |
| All on, first on its cluster | 403, 402 | 116, 762 | 77, 680 | 1, 3 |
| Asks for ticks not spaced | 410, 404 | 127, 100 | 72, 56 | 0, 0 |
| A pipeline waits for a busy row | 410, 409 | 116, 76 | 51, 38 | 0, 2 |
| Pipelines not fused | 423, 421 | 164, 109 | 154, 71 | 0, 0 |
| No late snapshots when interactive, first on its cluster | 398, 410, 411 | 909, 1,343, 98 | 877, 1,343, 58 | 6, 7, 4 |
| All on | 416, 419, 419 | 258, 122, 99 | 141, 65, 60 | 1, 0, 0 |
| Pipelines neither fused nor late | 404, 428, 425 | 126, 150, 141 | 76, 104, 105 | 0, 0, 0 |

- **Fusing saves about 3% of the processor time**, and a quarter to a half of a pipeline's p99.
- **Late snapshots save no time that these runs can show.** I had expected over 10%. The moving snapshot has already removed most restarts, and an import is cheap beside a prepare. They are kept for the last few restarts.
- **Importing nothing in transactions that read first (commit 38a4967) gained nothing either.** `write --sessions 128` took 414, 394 and 394 µs with it, and 394, 417 and 382 without.
- **Spacing the asks for ticks by 1 ms (commit 020e8b5) lost.** The meta nodes went from 9.3 to between 7 and 8.5 µs, the gateways did not move, and every commit waited longer.

A gateway's profile at that point: system calls 42%, of which writes to clients were 20 and to links 16. Packages `txn` and `attempt` took about 15%, with encoding and their allocations. So the rest of the way to the floor is not in this machine. Pooling its `Run`, which is over half of the bytes allocated, would save under 1% of the total, and was left.

## Busy rows in a pipeline

`overload --rows 200000 --contested K --sessions 2000` sends 8-shard transfers. These are single runs of 5 s on 8 shards of one member, on a machine at a load of 60 to 110, so only large differences count. Commits a second:

| | K = 10,000 | 1,400 | 100 |
| --- | --- | --- | --- |
| 388c4e5, in two rounds | 1,572 | 1,314, 1,419 | 978, 1,059 |
| Give up at once, and retry in order. Unused turns lapse after a second | 2,303 | 210 | 3 |
| Only guessed turns lapse, and a kind that often collides starts in order | | 2,803 | 1,689 |
| That, but wait without a limit | 2,711 | 361 | 253 |
| That, but wait for 30 ms (kept) | 3,253 | 3,159 | 2,060 |

I had hoped to do without any forecast. But a first attempt that gives up has already prepared on other shards, so it costs more than before. One number for each kind of pipeline is what remains of it.

Waiting was best for the main job, and collapsed here: a gateway learns that a kind collides only when attempts end, and they stood in deadlocks. A short wait keeps the gain, and needs no probes.

## A crowd on four rows

`crowd` has 3,000 sessions change two cold rows and then one of four hot ones, with 5 ms between statements, beside four bystanders. Four shards of one member, on the same busy machine:

| a rerun after a full queue | hot commits a second | refused | bystanders' p99, read and write |
| --- | --- | --- | --- |
| No crowd, only four such sessions | 131 | 0 | 10, 12 ms |
| Waits for the row, for a second at most | about 80 | 22,310 | over 1% refused |
| Waits for one of eight places in the queue, while that moves (kept) | 398 | 0 | 8, 13 ms |
| The same at `READ COMMITTED` | 464 | 0 | 5, 15 ms |
| The same, reading the hot row before changing it | 105 | 0 | 6, 9 ms |

A row is held for the pause and two trips, about 8 ms, which allows 500 a second. Holding the row itself from the rerun's start would triple that time, hence the places. A transaction that reads the row first does need it from the start, and gets about 40% of what its own holding time allows. Taking the turn only at that read was not built. A session that took 150 ms to reach the row committed 17 times in 10 s among 200, and 5 times when it read first.

In the first seconds all 3,000 start at once, and a bystander's write can wait 4 s behind them.

## Admission

Each shard has one window and one lock, and rivals, convoys and the shared window are gone. Behind 300 idle writers a point read then waited up to 1.2 s at the gate, although its shard had backends in reserve. Reads now pass a full window unless reads themselves queue: the longest took 35 ms.

The gate then turned out to make the main job's tail. Windows narrowed whenever the processors were saturated, and that is where the best rate lies. On the 10 quiet cores, offering 20,000 statements a second:

| three runs of 4 s | multi-shard p99, ms |
| --- | --- |
| Narrow on saturation, down to 20 ms of the recent rate | over 1% refused, 811, 109 |
| The same, down to 60 ms | 3,113, 557, 1,180 |
| Never narrow | 103, 88, 62 |
| *Later, with gateways that take more threads:* narrow on saturation | 83, 74, 40 |
| Narrow only if the mean round trip is also 10 ms over the shortest (kept) | 59, 50, 48 |

I expected a higher floor to be the cure, since small windows for each shard cannot lend each other room. It was no better. The last two rows alternated, and overlap, so the gain there is likely and not proved.

With that rule a closed loop of 2,500 sessions kept 93, 125 and 108% of the goodput of 400, and one of the three runs had refusals. What is still poor:

- A closed loop gathers at whichever window is narrowest. With 2,500 sessions the median was about 25 ms, and the p99 about 1.5 s.
- On four cores shared with other work, 2,500 sessions were refused 10,000 times a second, and kept only 52 to 70% of the goodput of 400. A refused client is back at once, and refusing costs the gateway nearly as much as serving.

The step in load, the exports and the tenfold overload of [388c4e5](contention-388c4e5.md) were not run again, and nothing here was run with added network delay.

## Lookups

With commits of 100 ms, 720 lookups through 12 gateways took up to 30 s, and 323 failed. One batch in flight for each gateway and shard made that 3 to 5 s, since the shard still wrote each gateway's fences in turn. Writing all that wait in one commit made it 1.6 s.

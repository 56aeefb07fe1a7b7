# An independent check of the promises

`sluice verify` grew up with the code that it checks, and may share its blind spots. So 0.4.0 was also checked by clients and a checker that were written from the manual, and share no code with Sluice. They are not in this repository.

**They found no lost write and no wrong answer.** They found one breach of the promise about errors: [42P01 beside a change of placement](#the-breach), which is [fixed](bugs/lookup-meets-dropped-entries.md).

## Method

Three shards of three, three meta nodes and two gateways ran on PostgreSQL 15, each node in a network namespace of its own, with the data in memory. A shard had 40 backends and a gateway 2 MiB of buffer, so that overload and spilling came cheaply.

Twenty-two sessions used psycopg2's simple protocol at all three isolation levels, statement by statement or in one batch. Beside them ran a listener, a consumer of the feed, and a client that looked up outcomes. All recorded what they sent and received, and when.

Each write appends its transaction's number to a list in a row, and each read notes the lists' lengths and last numbers. The final lists so show what took effect, in which order, and what each reader saw of it. The rows are in plain, reference and distributed tables, in one whose shard keys change, and in one whose placement keeps changing.

A fault came about every ten seconds, for three minutes:

- a primary, a gateway or the oracle was killed, paused or cut off;
- a whole shard or a zone was killed;
- a primary was stopped, muted, or killed after being cut from its standbys;
- at the end every node was killed at once, and then a primary came back empty.

Then up to 800 more sessions overloaded one gateway for ten seconds. A run passes only if every kind of transaction has succeeded, the join has spilled and something was refused.

## Promises

| Promise | What the record must show |
| --- | --- |
| An acknowledged commit survives, whole. | Its number is in each of its lists. |
| A failed transaction changes nothing, and no write is replayed. | No other number is there, and none twice. Undone savepoints append a negative one. |
| No reader sees part of a transaction, or one that is then lost. REPEATABLE READ has one snapshot. | Each read is a beginning of the final list. Commits, snapshots and real time form a graph with no cycle. Readers that ended in 40001 count too. |
| A snapshot holds all that was seen or acknowledged before it. | No read lacks a commit that a reply, read, lookup or the feed had shown. |
| No update is lost. | A write directly follows the version that its transaction read. |
| SERIALIZABLE is serial. | A writer's snapshot and commit are one node of that graph. "Count, insert" with no lock commits each count once. |
| A lock shows its earlier holders' commits. | So does "lock, count, insert", under row and advisory locks. |
| Global and foreign keys hold across shards. | While clients claim, move and free three names, and delete their parents, no read has a duplicate or an orphan. Each claim remains or was freed once. |
| Stored code acts across shards as on one server. | The writes of a function and its trigger appear together. Those that its exception handler undid never do. |
| A changed shard key or placement keeps each row. | Every scan, lookup and update finds it exactly once. |
| An additive column holds each addition once. | In every snapshot it equals the sum of its ledger, and of the transactions that the lists show. |
| A reference table's copies agree. | Each shard's has the final lists. |
| A result has no repeated, skipped or mixed rows, also from a spilling join. | A sorted stream of 12,000 rows has the right digest and one generation of its marked rows. A broken one is a prefix, and ends in an error. |
| The feed gives whole transactions, once, in the order of commits. | A consumer that resumes on either gateway gets just the committed ones, and their order adds no cycle. |
| A retry is silent until a result has left. | With no result received, 40001 takes at least 9 s, unless a lookup aborted the transaction. `early_flushes` stays 0. |
| An outcome's lookup is never wrong. | Answers for lost, running and finished transactions agree with each other, the replies and the lists. |
| Faults show only as 40001, 08007 or 53300. | No other code comes, but for keys' violations. 08007 takes about 10 s, and 53300 precedes any result. |
| Trouble on a shard drops no connection. | One is lost only when its gateway is killed. |
| Overload breaks none of these. | The other clients go on through it, and the crowd's rows are those of its commits. |
| Sequence values rise, and never repeat. | Each exceeds all that were acknowledged before it. |
| A listener gets each committed notification once, in order. | None is missing, repeated, uncommitted or against real time. |
| The cluster recovers. | All nodes become healthy, nothing stays in doubt, and no client hangs. |

## Results

Other work kept the machine at a load of 200 to 400, so the runs are small. The last three had much more processor time, and lasted 70 to 90 s.

| Build | Seed | Faults | Transactions | Succeeded | Refused | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 2e495f69 | 1 | 5 | 3,385 | 2,926 | 0 | Passed. It was short, and had no overload. |
| 2e495f69 | 2 | 12 | 6,402 | 5,189 | 5 | No breach, but some of the crowd's clients crashed on a refusal. |
| 809b2c62 | 3 | 17 | 8,028 | 6,048 | 766 | One [alarm](#a-fault-of-the-checker), most likely false. |
| bd6795f8 | 1 | 17 | 6,540 | 3,249 | 2,550 | Passed. |
| bd6795f8 | 3 | 9 | 26,303 | 12,815 | 12,327 | **Failed:** 42P01 twice, in 20 changes of placement. |
| 3ab5a6ad, with the fix | 3 | 9 | 24,027 | 10,905 | 12,065 | Passed. |
| 5ae15a37, the release's code | 1 | 7 | 16,865 | 11,558 | 4,337 | Passed. |

### The breach

A transaction at READ COMMITTED has written, and then updates a row by a global key. If a change of placement drops that key's entries just then, the update gets 42P01 for their hidden table. It should be retried, or get 40001. The transaction changes nothing.

That needs no fault. With 24 writers it came 10 times in 20 s. It never came at the other levels, in a first statement, or beside `ADD COLUMN` and `DROP COLUMN`.

### A fault of the checker

A transaction's first read got 40001 after 3.7 s, during a change of placement. A reader's rows may leave after 500 ms, but the driver drops rows that precede an error, so that record cannot say whether any had. The clients now count them in libpq's trace. A directed run gave the same error 1,576 times, always after rows and after 500 ms.

So a scan that waits that long behind a change of placement usually gets 40001, where one on PostgreSQL would wait for DDL and go on.

## It can fail

| Bug planted in Sluice | Caught as |
| --- | --- |
| Commits do not wait for a standby. | An acknowledged transaction lacked one of its writes, in the lists and in the feed. |
| A new child does not lock its parent. | An orphan. |
| An exception handler undoes only its own shard's work. | 51 undone writes in the lists. |
| A serializable commit is not certified. | Repeated counts, and a cycle. |

The last three were in one build. After each clean run the checker also spoils the record in 27 ways, and the check concerned must fail for each.

## What it does not check

- The extended protocol, pipelines, cursors and `COPY FROM`.
- Table locks, and DDL other than changes of placement.
- Loss of power, clock jumps, and old, full or damaged disks.
- Splits, restores, imports and upgrades.
- A fault during the overload, the retry boundary to the byte, and how soon locks are freed or a shard serves again.

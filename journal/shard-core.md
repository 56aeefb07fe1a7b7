# The shard's core: one machine, and one place that decides what is seen

## The problem

A primary was a goroutine for each branch, with 16 flags, and a watchdog that scanned them all every 10 ms. What a statement saw was decided in seven files, and each shortcut was taken unless someone had thought to forbid it. The simulation ran none of that code. Every snapshot fault found so far lay there:

| Fault | Cause |
| --- | --- |
| A pipelined `READ COMMITTED` statement missed an acknowledged commit. | A request waited for commits once, before its first statement. |
| A keyed write and a snapshot saw two commits in opposite orders. | A write that named a row was taken to read nothing else. |
| "Lock, count, insert" oversold, and a migration lost writes. | Nothing knew that a lock has earlier holders. |
| A lock was lost in a restart, and its transaction committed. | Only branches with an xid took part in the commit. |

The core is now a function from events to effects, and the ledger's `See` and `Recheck` hold all the rules of visibility. A statement touches everything unless the planner has proved less.

We had hoped for less code, and missed: with the lock rule, moving snapshots, the outbox, epochs and the cache, it is about 7,600 lines where the old one was 4,100.

## What the ledger remembers

| Option | Verdict |
| --- | --- |
| The last commit timestamp of each of 4,096 slots of keys, as before | It cannot say "changed between *a* and *b*", only "changed since *a*". It knows neither tables nor rows. Under the lock rule, two orders in different districts of one warehouse would restart each other. |
| Slots for (table, key) and for rows | A row has as many names as its table has unique keys, and a statement may name none. Two slots that differ prove nothing. |
| **A log of the last 8,192 commits, with what each touched** | Chosen. It answers for an interval, and compares rows only when both are named by the same unique key. A question costs the commits since its snapshot, which for a young transaction are a few dozen. What leaves the log raises bounds by table and by key, so an old snapshot errs toward a restart. |

## Locks that the planner cannot see

Stored code may take any lock. Assuming that it does makes every such statement the successor of every commit, so that it conflicts for ever on a busy shard. Taking "now" as the last holder's commit has the same fault. So after a statement that is not proved, the node reads `pg_lock_status()` for its backend. That names advisory locks exactly, and shows whether rows or tables were locked at all. It cannot tell `FOR UPDATE` from a foreign key's check, which is why the planner says `Lockless` separately from `Proved`.

A row that its last holder *changed* needs no rule: PostgreSQL fails the lock under an older snapshot. Counting only holders that did not change the row is what keeps the rule out of the main job.

## Native snapshots

PostgreSQL makes commits visible in an order a little different from their timestamps. A statement on a transaction's own backend cannot run again, so checking afterwards would mean 40001 at `READ COMMITTED`.

| Option | Verdict |
| --- | --- |
| Wait for decided commits first, as before | Two that are decided afterwards can still appear in the wrong order. |
| Land overlapping commits in timestamp order while the statement runs | One long scan would serialise a shard's commits, and a dead home would stop them all. |
| **Hold overlapping commits until the statement has its snapshot** | Chosen. A query has it at `BindComplete`. For a write, its first output tells, or `pg_stat_activity` once a commit has waited 2 ms. |

The same gate serves a late snapshot's reads and a statement across shards. The gateway's `Hold` used to be what made such a statement right, so it could not be given up without failing the statement. Now it only makes success likely, and lapses after a second.

At first the second and later statements *inside* a volatile function took their snapshots with the gate open. It now [stays ajar](excuses.md#queries-inside-a-function).

## Waits

Every waiter used to probe all its blockers every 40 ms, and `pg_blocking_pids` lists all who are ahead in a queue. 80 waiters took a node to 1.7 GiB. We first wanted each transaction to pass on only the youngest origin that it had seen. That fails on paper: a younger transaction waiting *outside* a cycle silences the cycle's own probe. What was built starts a search only at a new wait, repeats it ever less often, and skips blockers that wait for another blocker of the same waiter. 100 waiters in one queue cost 100 probes.

That version found deadlocks that did not exist, about once in eight runs of five sessions on one reference row. A row's queue in PostgreSQL forms anew with each version, so two looks a millisecond apart showed A behind B and B behind A. A waiter for a tuple lock now counts only the row's holder.

With 150 sessions waiting for four rows, reads of another table still had a p99 of 1 s. We blamed the pool, where they queued behind writers that each needed a new backend, and letting them go first changed nothing. The node had reported the writers' wait as queueing delay, the gateway had narrowed its window, and the waiters had filled it. A delay is now reported only while backends do come free. That gave 11 and 14 ms.

Reserves were not enough against an `ALTER TABLE`, since readers wait behind it too: of 300 sessions behind one, 178 got 40001, and another table's client waited 5 s. A first request that meets such a lock is now undone, and waits in the node with no backend. All 300 then succeeded, and the bystander's p99 was 10 ms.

A new branch used to wait up to 25 ms for commits on any key, so a lone client with a slow disk met its own last commit. It now waits only for participants whose decision has come, since no other commit can have been acknowledged.

## Old snapshots

A million commits of history lasted 86 s under load. Twelve hours would take gigabytes in any encoding, and a branch on every shard would cost each old reader a backend there. So gateways name their old snapshots every 5 s, and the ledger keeps just those views.

## A prepared transaction's keys

After a failover they were forgotten, so one dead home stopped a whole shard. A row in a table would be invisible until the commit. The name has room: it now ends in the tables and a 384-bit Bloom filter of the keys. With 8 keys, about one other key in 4,000 is held up by mistake.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### The shard's core

`shard/core` makes every decision of a primary, and does no I/O: it takes events and returns effects, which `shard/primary` carries out. Each transaction's work on the shard is a **branch**, in one state at a time.

| Question | Decided in |
| --- | --- |
| What may a statement touch? | The planner's `shardwire.Access`: tables, shard keys, and perhaps one row. What is not proved is everything, and only `plan/exempt.go` spares a statement its snapshot. |
| Which commits does it wait for, and which state does it see? | `commit/see.go` |
| Did it see that state? | `commit/recheck.go` |
| Whose locks did it take over? | `commit/lockrule.go` and `claims.go`, by the table in `shardwire/lockmode.go`; `core/examine.go` |
| Has a table that a commit read been locked since? | `commit/tablelocks.go` |
| Who gets a row next, and who a backend? | `core/turns.go`, `core/backends.go`. Every wait is in one table, by age, with an alarm. |
| When may an answer leave? | `core/outbox.go` |

A statement gets its snapshot in one of three ways.

| Way | For | Right because |
| --- | --- | --- |
| Imported | `REPEATABLE READ`, and slow reads | The snapshot is built as above. |
| Native | `READ COMMITTED`, and branches that begin before their transaction has a snapshot | A **gate** holds back later commits on what it reads, until PostgreSQL has taken its snapshot. For stored code, which takes more, it then lets them through in order. Inserts, and writes to a row named by its key, need none. |
| Tentative | Quick reads | The ledger checks afterwards that no commit on its keys got in the way. If one did, it runs again. |

The **ledger** remembers what the last 2,048 commits wrote and locked, and indexes older ones by table, shard key and row for as long as some snapshot lacks them. That tells whether a snapshot can move forward, and how far it must move to show a lock's last holder. Where statements do not name their rows, it can only doubt that a lock has changed hands. An **examination** then asks the WAL (`shard/takeover`).

Backends wait for no standby, so a commit is visible in PostgreSQL before it is on two disks. Every row, error, vote and resolution therefore waits in the **outbox** until the commits that it could reveal are durable, and leaves only under the node's lease, with a proof of the term. When processors run short, a shard flushes in **epochs** of up to 10 ms, or 20 on a slow network: the home's commits do not wait for the disk, and prepares go together. They are longest for **patient** clients, which have lately paused. A contested or hot row, or a transaction of ten round trips or more, cuts them to 1 ms (`core/epochs.go`). Patient clients' reads then leave their gateways in **convoys**, every 4 ms (`gateway/txn/convoy.go`).

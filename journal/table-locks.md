# What stands in for the lock that a read does not keep?

## The problem

On PostgreSQL a read keeps `ACCESS SHARE` until its transaction ends, so `LOCK` waits for it. Here a read borrows a backend and gives it back. A buyer could read that a sale was open, a seller could lock it, close it and count the orders, and the buyer's order could then commit.

Four patches tried to fail the buyer only where that had done harm, judging by what the locker read: [one](bugs/reader-is-no-lock-holder.md), [two](bugs/lock-fails-unrelated-writers.md), [three](bugs/lock-misses-prepared-reader.md), [four](bugs/read-behind-lock-misses-holder.md). Each was too weak or too strict. The question has no answer, since the harm can be in the locker's [next transaction](bugs/lock-that-reads-nothing-passes-reader.md). Their last form is in 55ffa9f.

## The rule

*A transaction that writes commits only if nobody else has had a conflicting lock on a table since it used that table. A read counts from its snapshot.* What the locker did does not matter. The one exception is a transaction of nothing but DDL that removes and rewrites no rows.

1. The gateway keeps each weak lock that it would hold on PostgreSQL, by OID, with a time. It knows a snapshot when it sends, so a cursor that is closed early needs no answer.
2. Once a strong lock has been granted, the gateway announces it to every shard. That takes no backend. Each shard notes the time, waits for holders that are committing, and gives their last commit as the locker's floor.
3. A vote or decision fails if one of its weak locks is older than that time, or than the term. The locker's commit raises the time again, for reads that waited under an older snapshot.

The price is accepted once: a writer that is open across a lock on a table that it read gets 40001. Three tests demanded the opposite, and were turned round. To call that a bug would start a fifth patch.

## Options

| Option | Finding |
| --- | --- |
| Real locks from the first read | Not built. It takes a backend for each open reader and shard, and a shard has 128 for 20,000 sessions. |
| Every later commit on the shard counts as a holder, for all locks | "Read a total, update one's own row, read the total" restarted 107 times of 584, against 0 of 558. The rule for rows stays as it was. |
| A [trial](variants/late-lock-trial.patch) with tables as bits, and only the locks that claims name | It closed four of the bugs. It missed code's locks, and one table in 61 would restart a stranger. |
| Every commit takes real `ACCESS SHARE` locks on what it has read | It adds 0.4 to 0.7 ms to a transaction of 1.4, going by the row for it below. By reading, it also deadlocks with a migration that alters the table read and then the table written, which must not count. |
| A check in memory alone | A function can lock a table and count before any shard knows of the lock. Planted, the simulation catches this at seed 866. |
| In memory, and the function fails if a reader committed while it ran | Not built. Under steady buyers a slow function would never get through. |
| **In memory, with real locks only while code that may lock tables runs on that shard** | Chosen. Such code first waits for the commits that set out without real locks. |

Real locks give up after a second. The transaction may be prepared on another shard, where the locker's announcement waits for it, and no probe follows that wait. A model testing this showed two faults. `LOCK` of a view checks its owner's rights on whole tables, so a commit gave 42501; views are now left out, since code locks their tables with them. And DDL that must not count failed the commit after that second. Its tables are now passed over, and code that gets one of them in the same run restarts.

## What each kind of locker needs

- **`LOCK`** may run no query, or it would take the snapshot. Its tables come from the catalog.
- **DDL** has its locks from shard 0's `pg_locks`. They are announced only once the transaction uses a table, or one of the locked ones has lost its files or its parent. A writer that commits before then is simply earlier than the lock.
- **Code** is asked afterwards, so its statement cannot carry the commit. Its `ACCESS EXCLUSIVE` is then taken on every shard. That makes readers of other copies wait, and makes every shard a participant, which is how each learns the commit's time even if the gateway dies.
- **`REFRESH`** holds up no readers here, as the manual promises. A real lock at its end failed the test of that promise. So its branches only claim the lock, and fail every writer that has read the view while they last. At first such a writer was then run about ten times a second until its time was up. The claim now has a turn, for which the retry queues.
- **A locker recovered after a failover** is known only by the bits in its name, and counts for all tables that share them.

## Tables that a statement may read

The planner lists every partition under a table, and every table that a function names. The first form counted them all. A model testing it showed the result within the hour: truncating an old partition restarted writers whose queries had pruned it.

Now the shard lists the backend's locks after such a statement, if its transaction may still write and does not hold those tables already. That takes the read off its lane and calls `pg_lock_status`, which alone is 0.13 of the function's 0.18 ms when warm. PostgreSQL has no cheaper way for a backend to ask what it holds. Pruning in the gateway would spare most of these calls, but its catalog has no bounds.

## Reads behind a lock

A snapshot is imported before PostgreSQL waits for the table. On one shard the node runs the read again. Across shards it answers `Outdated`, and the statement takes the path of a stale schema. Either is done at most twice, since a queue of lockers would pass the read each time. If another part of the statement has given rows, the call is sent again with its old snapshot, so that no export ends in 40001.

A later write of the same batch does not wait for such a read. If it has failed meanwhile, its error may be one that the locker has since removed, so the transaction restarts.

## Reads after a lock

A read counted from its snapshot even if the lock had ended before the read began. That restarted more than the rule needs. The shard now tells the last such time before each read, and the read counts from then once the snapshot has moved there. The move is checked as any other. It is made only for a transaction that writes: before its first write, or else before its commit, since a branch cannot follow a move.

The first form went by the roots of partitions, and by all tables for code. The generator of disjoint transactions then restarted for locks that the rule would have let pass. Only a table that was surely read counts now.

The time must be taken before the read. One from its end could be that of a locker who came next, and who would then miss the reader's commit.

## Costs

Medians of 400 in ms, from one client, on 4 shards of 1 with 4 cores. Each build ran three times, alternately, on a machine with a load of about 85 on 32 cores, so these are rough.

| Work | 55ffa9f | With the rule |
| --- | --- | --- |
| Read, insert, commit | 1.30 to 1.42 | 1.37 to 1.62 |
| The same, beside code that may lock tables | 1.56 to 1.72 | 2.10 to 2.42 |
| `LOCK`, insert, commit | 2.04 to 2.28 | 2.18 to 2.39 |
| The same in `SHARE` mode, on a plain table | 0.67 to 1.29 | 1.16 to 1.38 |
| A function that could lock a table and only inserts | 1.26 to 1.37 | 2.45 to 2.56 |
| A function that locks one | 1.74 to 1.80 | 4.47 to 4.63 |
| A keyed read of one partition of two, in a transaction block | 0.13 to 0.22 | 0.90 to 0.99 |

The function that only inserts took 3.9 to 4.2 ms while the list of locks called an SQL function for each, which PostgreSQL plans at every call. The main job has no new message or statement.

## Wrong guesses

- **That a cursor closed early could be dated by the gateway's clock, or by a tick.** The clock may be older than a lock that had ended, and a tick is older than the lock that the cursor waits for. At `READ COMMITTED` a cursor on one shard now takes its snapshot from the oracle, unless its transaction is read-only.
- **That a call which was given up had read.** The other parts of an `Outdated` statement then kept its old time, and the commit failed although the client had seen only new rows.
- **That a changed file shows a rewrite.** The catalog learns of a `TRUNCATE` in code only at some later DDL, which then counted. Only tables that the DDL has locked are compared now. DDL on that very table can still count needlessly, once.
- **That an errand records its savepoints.** A spread lock outlived `ROLLBACK TO`. The simulation could not see it, since a lock that lasts too long breaks no order.
- **That closing a result which has been read cannot fail.** It now announces. A `DO` block dropped that error, reported success, and left its transaction failed.
- **That the usual wait for a commit suits an announcement.** That asks the home for a later timestamp, which never ends this wait, so it asked once for each round trip.

## What the simulation checks

Plain reads and statements that found no row are holders, and a committed writer must have seen the earlier lockers of what it read. Its workloads lock by `LOCK`, DDL and code. It lets three cases pass, by the rule's own terms:

- a transaction of only DDL;
- a function's own reads, against a holder that wrote only on other shards, which the next statement must see;
- the early rows of a statement that failed before its lock was announced.

Eight planted bugs of the rule are caught. Two needed directed schedules, after 50,000 random ones had missed them. A ninth, an announcement that does not wait for a holder that has voted, is caught only by a test of the core: in the schedules the holder's home fails it anyway.

## Tests

`passedlock_test.go`, `lapse_test.go` and `closingsale_test.go` in `test/transactions`; `test/lockrule`; `tablelock_test.go` in `test/split`; and `tablelocks_test.go` in `internal/shard/core` and `test/simulation`.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Table locks

A read lets go of its tables when it ends, so `LOCK` and DDL do not wait for its transaction as they would on PostgreSQL. One rule stands in for that wait:

**A transaction that writes gets 40001 at its commit if another has held `ACCESS EXCLUSIVE` on a table since it read that table.** It does not matter what the locker did, or whether it committed. A transaction that only reads is never restarted for this.

| the other transaction | counts |
| --- | --- |
| `LOCK TABLE` or `TRUNCATE`, also in stored code | Yes. |
| DDL that drops, rewrites or detaches a table | Yes, for every table that its transaction has locked. |
| Other DDL, such as adding a column or replacing a view | Only if its transaction also reads or writes a table. Most migration tools do, to record the migration. |
| `REFRESH MATERIALIZED VIEW` | Yes, also against reads made while its transaction is open. A silent retry waits for its end. With `CONCURRENTLY`, no. |
| `VACUUM FULL`, or `CLUSTER` outside a transaction block | No. |

- A read counts from its snapshot. At `REPEATABLE READ` a lock that had ended before the read does not count, if the snapshot can move past it. A read covers the views, partitions and functions' tables that PostgreSQL has locked for it. If it fails, is closed early or is sent with the commit, it covers all that it might have reached. Asking for those locks costs up to a millisecond, which `BEGIN READ ONLY` spares.
- A write or `FOR UPDATE` that matched no row is a holder too, against each mode that conflicts with its own.
- At `READ COMMITTED`, and in a transaction's first statement, a read that has waited for a lock takes a new snapshot. If some of its rows or steps came before the wait it may keep the old one, and then counts as earlier than the lock.
- A `STABLE` function reads by its statement's snapshot. So if only the function waits for a lock, in a transaction that has written on that shard, it misses the holder's commit, as it does in a prepared statement on PostgreSQL. Declare it `VOLATILE`, or name the table in the statement.
- A new primary, or a shard that a split has made, knows of no earlier locks. A transaction that read before it began, and writes on it, gets 40001.
- Every shard is told of each lock that counts, in `SHARE` mode or stronger. So such a lock needs every shard to be up, on a plain table too.

To make lockers wait instead, begin with `LOCK t IN ACCESS SHARE MODE`, or read with `FOR SHARE`. That keeps a backend until the transaction ends.

The lock of stored code reaches other shards when its statement ends. A transaction that commits only on those before then counts as earlier than the lock. While code runs that has `LOCK`, `TRUNCATE` or dynamic SQL, commits on its shard lock again what they have read, and get 40001 if they wait a second for anything but DDL.

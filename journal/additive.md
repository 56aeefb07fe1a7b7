# Declared additions: try, owe, and pay with the commit

## The problem

The main job's hottest seller gets 27 credits a second at full size. An interactive checkout holds that row for about 16 round trips, so it falls behind at about 3 ms a trip, with cores idle. [Ordering the queue better](backlogs.md) moves that only a little. The hold itself has to go.

## The design

`balance = balance + 25` on a row named by its key has one possible result while the row exists. So it is run on a stream of its own and rolled back, and run again in the Request that prepares or commits. The hottest row's shard is the home, which frees the row at its local commit.

Every result shown must be the one that the transaction would give if it ran when it takes its last lock. So while anything is owed, only inserts and keyed statements on other rows may run, and all else pays first.

| Choice | Taken | Why |
| --- | --- | --- |
| Put off only rows that have a queue, or all of a declared column's | All | What a statement locks would otherwise change with the load, and a program that needs the lock would pass its tests. In the runs below the server took less time a statement with the declaration than without, since it saved retries. It was not measured with no hot row. |
| Try by `SELECT`, or by the real statement | The real one | A `SELECT` would hide a lasting error, such as an overflow or a missing right, behind 40001 for ever. |
| Only before the snapshot, or under one too | Both | Most programs read first. One bit says that a statement need not see others' additions, and the ledger's usual checks do the rest. A transaction that may have read the row itself is left out, or "check, then debit" would lose updates. |
| Pay before a change of role or settings | No: each debt keeps its own | `SET` sends nothing, so there is no moment to pay at. A commit under other settings takes one more trip. |
| When a later statement sees a newer commit: ask the ledger about the owed rows, or pay | Pay | The ledger knows `WHERE name = 'x'` only by its table, and would restart transactions that share no row. The real row cannot be wrong. |
| Find a locker between trial and payment in the log, or in a table of tried rows | The table | A debt keeps no snapshot, so the log may soon know the row only by its table. |
| Restart for a locker that does not name the row | No | The same false restarts. Such a locker simply comes first: the debtor has read nothing since its trial, and the payment's floor covers what it reads afterwards. |
| The rerun after a restart locks at once | Only after two | One locker restarts all who owe. If each of them then held the row, that would be the backlog again. |

Restarting even for a locker that names the row is more than the argument needs. It keeps a keyed `FOR UPDATE` from overtaking an addition that has been answered, as on PostgreSQL. A row with frequent conditional debits would do better without it.

**The order of payments.** Two commits deadlock if each prepares the row that the other's home wants. So all pay by heat and then by shard, and heat has steps of four times, which it leaves late. Only cold shards pay side by side. Eight sessions that made transfers among five rows, in random order, had 2 deadlocks in 400 transactions.

## What the simulation found

| I had assumed | What happened | Now |
| --- | --- | --- |
| A trial that finds no row is a result like any other | The real statement keeps its table's lock, and the rule for table locks counts on that. 19 of 4,000 schedules broke it. Dating the trial's lock still left 6 of 30,000, against locks in stored code. | It runs again as an ordinary statement. |
| Probes find every cycle through a prepared shard | `LOCK TABLE` waits for prepared holders when it is announced, and sent none. With the home waiting for that lock, both stood for a second. | That wait searches too. |

Its checker needed a new notion: a trial is right wherever its row exists, which may be in several stretches of time. It catches eleven planted bugs. Payments to a split's stray row, and under another search path, are tested on clusters.

## Figures

8 shards of 3, the client and `test/distance/rig` shared eight cores, with the data in memory. The main job ran for 24 s at 4,000 statements a second, with [7% of the items](variants/hot-seller.patch) given to one seller, which makes 27 a second. The rig and the shared cores add about 1.3 ms to each trip. The host took processor time from each first run.

| Added to a trip | Declared | Multi-shard p99, ms | Mean wait for rows, ms | Restarts |
| --- | --- | --- | --- | --- |
| 2 ms | No | 17,826; 3,473; 590 | 431; 324; 23 | 190; 1; 0 |
| 2 ms | Yes | 283; 152; 139 | 0.13; 0.03; 0.01 | 1; 3; 1 |
| 10 ms | Yes | 705; 549; 532 | 0.43; 0.49; 0.26 | 8; 3; 3 |

With the declaration the p99 is that of the widest checkout's 45 trips. The few restarts are about as many as buyers' debits of owed rows would give.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Which statements are put off

Each assignment must be `column = column ± amount` on a declared column, where the amount is arithmetic on constants and parameters. `WHERE` must give a whole unique key and nothing else, and there may be no `RETURNING`, `FROM` or `WITH`.

Such a statement still locks its row at once:

- in a reference table, by way of a partition, in stored code, or under update triggers, rules or row security;
- at `SERIALIZABLE`, or inside a savepoint;
- if the transaction may already have locked or written the row, or has run DDL, `LOCK` or code that may use any table;
- at `REPEATABLE READ`, if it may have read the row, or has made another kind of write on that shard under its snapshot;
- in a batch of over 16 statements, or once 64 additions are owed;
- in a rerun, if the last run had to apply its additions early, or the last two were restarted by other uses of their rows.

A transaction that comes whole with its commit owes nothing. Its hottest declared row is simply changed last.

### When they are applied

Inserts of plain values may follow an addition, and so may statements that find and lock other rows by their keys. Anything else first applies what is owed, and keeps those locks: a read, stored code, a sequence's value, an advisory lock or unlock, DDL, or a statement inside a savepoint. So the transaction reads its own additions, and "add, count, insert" stays safe. To keep the gain, **read and insert `serial` rows before the addition.**

An addition is applied with the role and settings that it was sent under.

### New reasons for 40001

| Between the addition and its application | |
| --- | --- |
| Another transaction locks or changes the row by its key, other than by an addition, and commits. | All who owe on that row restart. One that does not name the row by its key only comes first. |
| The row is deleted, or the sum overflows. | The rerun gets PostgreSQL's answer. |
| The table is altered, or its shard fails over or splits. | None of these waits for what is owed. |
| The row stays locked for a second while the commit's other shards are prepared. | |
| Additions go to over 65,536 other rows of that shard. | |

Locks are also taken in another order than the statements', so a transaction that both adds and locks can deadlock with one that does the opposite. At `REPEATABLE READ`, one that adds and then reads other rows of that table gets 40001 if they and something that it read before have both changed.

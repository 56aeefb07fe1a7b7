# Which transactions really conflict?

## The problem

Transactions that share no row, key or conflicting lock must never restart each other. With no fault, they did.

| Seen | Cause |
| --- | --- |
| A transaction on its own rows got 40001 once it had outlasted 8,192 commits. | Older commits were bounds in 4,096 shared slots, which a busy shard soon filled. |
| `TRUNCATE` of a stranger, one time in 61. | A table was a bit. |
| `ANALYZE`, `REFRESH`, two `SHARE` locks, an advisory lock after a row's. | A claim had three kinds of lock, and one that proved nothing held all tables. |
| 18 to 50% of transactions, for a delete by id beside inserts of unique names, an ORM's save of all columns, or a lock in a savepoint. | Text does not say which rows a statement has locked, or which keys a removed row had. |

Nearly all came the same way. The lock rule took a commit for the earlier holder of a lock, and raised the floor. A branch that has imported its snapshot cannot follow, so its next read of a busy table failed. Without the false floor nothing has to move, and it does not matter how roughly reads are compared.

## The design

**Claims, which are cheap.** Sets of tables are exact. A claim is some tables in one of PostgreSQL's modes, or in one of two for keys, and `shardwire/lockmode.go` has the one table of conflicts. Code that proves nothing holds what `pg_locks` lists. Two claims are apart, surely overlap, or perhaps do.

**The log** keeps 2,048 commits whole. Older ones go into an index by table, mode, shard key and row, whose cells are never shared. It is filled only while some snapshot is older, and has two generations of 524,288 cells. Past that it goes by tables.

**The WAL, which is exact.** For a *perhaps*, the node has PostgreSQL flush, and compares records (`shard/takeover`). Each lock, update and delete names its transaction, tuple and mode. An update that keeps its key has the weaker mode there, so PostgreSQL's own comparison decides. For keys it reads the pages: the versions that a commit has removed are still there, since the asker's snapshot holds vacuum back. Whatever cannot be told upholds the doubt.

## Options

| Option | Finding |
| --- | --- |
| A larger log | It moves the limit, and each statement of an old transaction searches all of it. |
| More names from the text | Four rounds had added some. None can name the rows of `WHERE owner = 7`, a cascade or a trigger. |
| Hidden triggers on every table | Not built. They see no `FOR UPDATE` and no check of a foreign key, and every insert pays. |
| `xmax`, read by the backend | Not built. The taker's lock has overwritten it, and no index finds a holder's rows. |
| A snapshot without the holder, to read the keys that it freed | Not built. No snapshot shows a row that one transaction has inserted and deleted, which is how a table serves as a mutex. |
| The index's count of entries that a look-up passes | Not built. It counts the client's own dead entries from before the snapshot. |
| `wal_level = logical`, whose records name a subtransaction's parent | Not built. Every update would log its whole row, for a question that the main job hardly asks. |
| Asking only once a read is about to fail | Not built. The floor may come from another shard, so the gateway would have to ask back. Habits spare the same transactions, below. |
| **The WAL and the pages, at once** | Chosen. |

## Wrong guesses

- **That an update's old page is its record's last.** A model testing this on PostgreSQL 18.6 got orphans after `VACUUM`: that release adds the visibility map's pages to the record, so the doubt was cleared for the wrong row. Pages now go by their ids. `TestATakerSeesTheHolderOfARowOnAVacuumedPage` shows it there, and not on 15.
- **That `pg_locks` tells whose a subtransaction is.** It does while that runs. One that has ended looks like anybody's, and the generator found it within 700 transactions: a neighbour's `ROLLBACK TO` had locked rows of that neighbour's last commit. A statement inside a savepoint now first writes its branch's number to the WAL.
- **That a false floor was the only way.** A shard moved the snapshot just in case when a branch began, and another shard's branch could not follow. And an import left out commits that were still landing on other keys, which a later scan then lacked. Such a move is now made only when a named row has changed, and an import waits for those commits, for up to a second. With 250 ms, one transaction in 4,000 still restarted on a machine with eight times more work than cores.
- **That the floor was the only thing that a lock did.** A transaction that began with an advisory lock took it at `READ COMMITTED`, to have its snapshot afterwards, and could then read no table on shard 0 that others were changing. Taking the snapshot first would restart it for that very lock. Its backend now passes the locks to its session, begins anew with an import, and takes them back.
- **That only locks restart.** The description of a new statement failed its transaction if any DDL landed meanwhile, for want of a way to undo it. It leaves nothing to undo.
- **That these waits could be for everybody.** A hold of the main job would pay for them, and never reads again. So gateways learn which transactions read nothing after their first write, as they learn which need no snapshot.

## What is not exact

- Keys are compared by their bytes, for types that have one form of each value. An expression such as `lower(email)` is not computed, since a user's function would have to run on dead rows as the superuser. That is `computed-key-restarts`.
- Code with an exception handler ends subtransactions that do not sign. Those of others' code, in the same instant, count as its own.
- A deferred key counts as taken from whoever may have freed one, if `SET CONSTRAINTS` checks it early.
- A transaction that starts with DDL, or that a habit has misjudged, has a branch at `READ COMMITTED`. Its reads of what it has written are compared by table and shard key.
- A reference to a parent that was updated since the snapshot can uphold a doubt. Of 167 pairs of statements with no conflict and an old snapshot, 6 restarted so. The likely cause is that a joint lock's record has only its strongest mode. Two more restarted on a table with an exclusion constraint.
- A lock on one partition counts for its whole tree.
- The pages cannot be read while somebody waits for `ACCESS EXCLUSIVE` on their table.

## Tests

`test/disjoint`; `takeover_test.go` and `keys_test.go` in `test/transactions`, all of whose misses show if every doubt is cleared; `test/lockrule`; `index_test.go` in `shard/commit`; and the simulation, which models the question.

## Figures

| The main job at 7,000 statements a second, 15 s, in turns on a disturbed machine | Before | After |
| --- | --- | --- |
| CPU, µs a statement | 1,064; 1,162; 1,095 | 1,056; 1,190; 1,072 |
| Single-shard p99, ms | 2,048; 180; 103 | 34; 128; 34 |

That shows no change either way. `test/disjoint` ran 100,009 transactions under seed 3 with no restart. Seed 2, a commit earlier, had one in 57,358, in a long transaction, [for a row in a reused place](bugs/undone-update-passes-on-a-lock.md). With that mended, seed 2 ran 100,009 with none.

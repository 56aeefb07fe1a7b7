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

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Isolation

| level | what a statement sees | when a row that it changes was changed meanwhile |
| --- | --- | --- |
| `REPEATABLE READ` (the default) | The transaction's one snapshot. | The snapshot moves forward if it can. Otherwise the transaction restarts. |
| `SERIALIZABLE` | The same. | The same. A writer also restarts if what it has only read has changed by its commit. |
| `READ COMMITTED` | A new snapshot. | It waits, and goes on with the new row. |
| Autocommit, one shard | That shard's latest state. | It waits, and goes on with the new row. |
| Autocommit, several shards | One snapshot. | It is retried silently, or waits and goes on if the session's default is `READ COMMITTED`. |

A snapshot holds every transaction that any client had seen, or had been told was committed, before the transaction began.

**The snapshot can move forward** while everything that the transaction has seen is unchanged. It then equals one that began later, and no statement runs again. Plain inserts, and rows that the transaction changed or locked by a unique key, never stand in the way. That counts on their locks, so before it shows a commit that could have followed their loss, the gateway asks those shards whether the locks still stand. Other reads are compared by table and shard key, and by row where a unique key names it.

**Whoever takes a lock sees what its earlier holders committed**, or gets 40001. That holds for row, table and advisory locks, in stored code and DDL too, so "lock, count, insert" is as safe as at `READ COMMITTED`. A transaction that starts with `LOCK`, DDL or `pg_advisory_xact_lock` takes its snapshot only after that, so that lock never restarts it.

One that starts with DDL, with an advisory lock and then a `LOCK` stronger than `ROW EXCLUSIVE`, or like 16 before it which only changed rows by key and inserted, takes its snapshot at its first read. It reads what it has written from the shard's latest state. It gets 40001 if it reads a table that it has written, others change those rows, and it reads them again. Start it with a read to avoid that.

At `REPEATABLE READ` the statements of one batch go to their shards at the same time, except that a search waits for the writes and locks before it on other shards, and a statement that uses a sequence for all before it there. At `READ COMMITTED` each statement must see all that the one before it saw, so a batch visits its shards one after another. Consecutive plain `INSERT`s into tables without foreign keys still go together, and so do reads that name their keys and need none of the transaction's writes.

A transaction that only reads holds no backend between statements. An open snapshot keeps vacuum back on every shard, as it would on one PostgreSQL.

#### SERIALIZABLE

Transactions at this level have the effect of running one at a time, across all shards. One that only reads is never restarted for that, and pays nothing. One that writes commits only if all that it has read is still unchanged. Otherwise it is retried silently, or gets 40001 at `COMMIT`.

| a read | conflicts with a write to |
| --- | --- |
| Of one row, by a unique key that has the shard key | That row, or one with its shard key that the write does not name by the same unique key |
| By shard key, or by a global key | Its tables' rows with that shard key |
| Of one table, between integer shard keys that are less than 256 apart | Its rows with those shard keys |
| Any other | Its tables |
| By dynamic SQL, or after the transaction's first 256 reads, where each shard's part counts as one | Any table on its shard |

A write inside a savepoint or a function also counts as a read of its keys, and of the rows that its foreign keys check. So does what the functions of defaults and DDL read.

So it restarts more often than on PostgreSQL, which needs two such conflicts and counts only `SERIALIZABLE` writers. A writer that scans a busy table may never get through: have it begin with `LOCK TABLE ... IN SHARE MODE`.

The commit takes one more round trip if the transaction has read another shard than the one that decides, and two if it has written only that one. A commit does not travel with statements that read.

### Limits

| limit | past it |
| --- | --- |
| 16 MiB of input kept for a retry | A conflict gives 40001. |
| 6 unfinished results on one shard | The oldest are fetched into the buffer. |
| 10,000 open savepoints | 54000. Statements inside a savepoint take no turns. |
| A few hundred sessions that wait for the same rows without naming one by its key | Others' writes slow down. With 1,000, most of the waiters and a few others get 53300 or 40001. |
| 262,144 pairs of a table and a way to use it, remembered since a primary began | It forgets them. Open transactions that have read, and write on it, get 40001 once. |
| A million rows and shard keys written on one shard during a transaction | The older ones count for their whole tables, so its snapshot may be unable to move. |
| Two million rows locked, updated or deleted there, less five for each commit, or 131,072 inserted by its own statement | Doubts about its locks count as conflicts, so a later read can get 40001. |
| 8 readers on a gateway, or its even share of 16, that have stalled for 10 s while half of the spill is in use; none at three quarters | The others fail with 53400. |
| A reader stalled for 10 minutes | Its connection is closed. |

At `READ COMMITTED`, a statement across shards can hold back other commits for up to a second, and may then restart.

A primary that has no standby, or cannot renew its lease, fails each answer after 5 s. The client gets 40001. For a commit that had been decided the gateway goes on asking, and gives 08007 only after at least 10 s more.

At `REPEATABLE READ`, the rows of a statement whose functions take advisory or table locks, or run dynamic SQL, leave only once it has ended. If it raises an error, PostgreSQL no longer says which locks it took. The error then becomes 40001 if a holder of any such lock has committed on that shard since the snapshot. So make such a call a transaction's first statement, where it is retried silently. A statement that takes over 8,192 advisory locks counts as taking all. Code with an `EXCEPTION` clause counts as taking `ACCESS EXCLUSIVE` on the tables of its `LOCK`, and on all tables if it builds one with `EXECUTE`. Dynamic SQL counts as calling every function, so with a handler it takes the tables of their `LOCK`s too.

For the lock rule, a plain `INSERT` takes its table's lock and those of the rows that its foreign keys name. A write's own reads count as following its tables' locks. One of several steps restarts if a transaction that locked its table and wrote rows has committed since its snapshot.

At `READ COMMITTED`, each query inside a volatile function sees one moment of the cluster, no earlier than its statement's. In a cursor that is the statement's own, and so it is in a query that reads in several steps, unless the function calls `pg_sleep`. While a slow one runs, commits on what it may read become visible one at a time. If one has to wait a second for that, the statement restarts.

At `REPEATABLE READ` a failover ends every snapshot older than the new primary. An exposed transaction that then goes to that shard gets 40001, even if it has only read. A transaction with a lock from the old primary may get its 40001 as late as the commit, so act on a lock outside the database only after that.

### What the lock rule costs

A shard first goes by the statements: their tables, shard keys, and the rows that a unique key names. If that leaves a doubt, it reads from the WAL which rows were really locked, and from the pages which keys were freed. The statement then waits for one flush of the WAL.

Gateways learn from the transactions that start with the same statement. After 16 in a row that read nothing once they have written, the next skip that. One that reads after all can get 40001, and the next 4,096 are careful again.

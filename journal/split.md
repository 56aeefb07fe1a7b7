# Splitting a shard

## Problem

The number of shards was compiled into the hash, the SQL functions, the guards and the gateways' arrays, so more shards meant a dump and a restore. A split has to move half a shard under load, with one moment at which ownership changes, and no scan may count a row twice.

## The map

Each shard stores where every shard's range starts, and compiles that into `sluice.shard_of`. Gateways read it with the catalog. So a split is one change of the schema, and the version that every request already names invalidates plans and kept reads. A second version number, kept by the meta nodes, would have left `shard_of` stale on the other shards. Looking a hash up among 16 ranges takes 9 ns (`BenchmarkShard`, on a busy machine), beside 110 ns for the hash.

Shards keep their numbers, and the child takes the next. Prepared transactions name their home by number, and ids name none, so neither changed.

## Moving the rows

Only the last was built.

| Option | Why not |
| --- | --- |
| Logical replication | It misses DDL, and the parent must still delete. |
| Move thin slices of the range, each in an ordinary transaction | No stray rows ever. But finding a slice needs an index on the hash, each slice changes the schema, and one large key is one long pause. |
| Commit first, and promote the child afterwards | The parent's half hardly pauses, but the step that cannot be undone comes before the one that can fail. |
| **A physical copy, promoted while the parent's writes are held, and then the commit** | Chosen. Copying, electing and committing were all there already. |

The child's members follow PostgreSQL's own sender, and not the node's, so that their acknowledgements cannot count. They may then get WAL that a failover discards, which costs them a new copy.

**The parent is the home of the split's transaction.** The hold on its writes is then a property of one open branch: it ends with that branch, needs nothing on disk, and after a failover the commit is in the log or is not. With another home, a recovered parent would have had to hold blind inserts for a prepared transaction. The record on the meta nodes only follows: the parent's primary writes down what its data says. A command that dies therefore strands nothing.

Prepared transactions are drained before the fork, so the child inherits none. Transactions whose home is the parent need no draining, since it goes on answering for them. Reads are never held.

An attempt that fails after the fork voids the copies. They may be on a timeline whose number the parent takes later, so each directory notes its attempt, and terms never go back. Both halves keep one system identifier. A member rewinds only from its own shard's leader, and a primary refuses data whose stored shard number is neither its own nor its parent's.

## Stray rows

Until it has deleted them, each half has a stale copy of the other's rows. The shard's core lets a statement through only if the gateway has marked it as keeping away from them, or if it searches no table, and has any other wait. [Claims made for other purposes](bugs/claim-hits-strays.md) once counted too. The deletion bypasses the ledger, so such a statement also gets a restart if its snapshot is older than the deletion's end.

At first every scan waited (b7de10a). Now the gateway rewrites most, replacing `t` with `t JOIN (SELECT) ON sluice.owns(t.key, first, last)`, with [the range that it planned for](bugs/stream-across-second-split-skips-rows.md). A subquery would have lost the primary key for `GROUP BY`, and the system columns. The function's cost is set so low that PostgreSQL tests it first, or `1 / v` could fail on a row that the other half has since mended. Row security would have covered views too, but it refuses `COPY FROM` and keeps indexes from operators that are not leakproof.

| Splitting 3 million rows (310 MB), one run each | Longest keyed write | Longest scan of a small table | Deletion |
| --- | --- | --- | --- |
| Scans wait | 0.41 s | 5.6 s | 5.7 s |
| Scans skip | 0.33 s | 0.12 s | 5.1 s |

Generated statements were compared with plain PostgreSQL on a cluster that rewrote every scan: 2,000, with no difference. That cluster had no strays. `TestStatementsAmongStrays` in `test/differential` holds a real split's deletion back: of 8,000 statements under two seeds, 6,636 neither waited nor were refused, and none differed. With keys of several shards let through unfiltered, it failed.

### Writes that still waited

A model that moved an application in found that [ordinary writes waited for the whole deletion](bugs/split-stops-writes.md), since nothing with stored code, a view or a policy was rewritten. We looked again for one mechanism that hides strays from any SQL, and found none in unmodified PostgreSQL.

| Way | Why not |
| --- | --- |
| A restrictive policy | As above. It also hides the key in a violation's detail, and fails `pg_dump`. To apply it to some statements only, their transactions would have to lock the table's row in `pg_class`. |
| A hidden trigger that skips strays | It covers only a write's target, and comes after the user's expressions. |
| Delete ahead of time in open transactions, and commit those with the split | Writers would wait for them, or undo them. Under even load all would be undone. |
| Two new copies, swept and then caught up logically | It needs an applier, twice the machines, and a stop to DDL. |

So the rewriting was widened. Code is already proved to stay on the key of the row for which it runs, so it is enough to sift the statement that calls it. A view gets the condition on a column that holds the key of all its tables. If it has none, it is taken apart, as for a join across shards. `sluice.owns` is not `LEAKPROOF`, since it can call a user's cast. So a policy, and a condition on the second table of a view, may be tested on a stray. That can only raise the error which the same row would have raised before the split.

Of 800 generated statements, 799 now neither wait nor are refused, where it was 83%. `TestWritesDoNotWaitForASplitsDeletion` has the kinds that the generator lacks.

Not built: letting a statement that must wait do so only for its own tables.

The halves delete [complementary ranges](bugs/enum-cast-loses-rows.md), [without running users' code](bugs/deletion-never-ends.md), until one snapshot of each table finds no stray. The figures in this entry are from before that last pass was added.

A child of shard 0 at first deleted its copies of plain tables in the same way. In a run of `sluice verify` on overloaded cores, one of 110 MB made the child's deletion take 33 s where the parent's took 11, and a `TRUNCATE` that waited for it broke the check for hangs. The child now truncates them, which also gives their space back. A table with a partial or expression index is still deleted from: PostgreSQL would make that index anew, and folds its expressions' constants even for no rows.

## What else had to know

| Trap | Answer |
| --- | --- |
| `WHERE key IN (a, b)` goes to both halves with one text, and each sees only its own key in the `Access`. | The gateway marks a statement that also names another shard's keys. |
| A gateway that has not heard of the child fences the old shards, and says `aborted` of a commit on the child. | A lookup says how many shards it asks, and a parent that has split says to ask again. Under the seal it answers none, since the child would lack that fence. |
| `CREATE INDEX CONCURRENTLY` and `LOCK` go from shard to shard without a schema version. | They carry the count too. |
| Purging takes the lowest watermark. | The child counts from its record's first moment, and publishes none until it is settled. |
| The archive could take a point after the commit and without the child. | A cut says how many shards it needs. |
| A child of shard 0 has its plain tables, its `nextval` and its identities. | It redefines them before it serves, and deletes the rest with the strays. Running all the scripts again would have lengthened the pause, so they no longer hold the shard's number. |

## What went wrong

- The first test for strays ignored the tables that a statement only checks foreign keys in. Deleting a reference row then failed on a stale row that referred to it.
- The child's barrier took either 100 or 300 ms. A standby paused its replay in its first round, to gather a batch, just as it had to change timelines. Every failover could pay that.
- The rewriting hook assumed that every statement has a query and a job. `COPY FROM` has neither, and for one commit every load failed.

## Figures

PostgreSQL 15. Unless marked quiet, the figures here and above are from a 32-core machine that other work kept at a load average of 60 to 170, with data in memory.

The main job ran at `--scale 0.005 --rate 2000` with 200 sessions, four exports and an audit every 2 s, while 8 shards of three became 16.

| | Writes paused, s | All eight took | Restarts that clients saw | Checks |
| --- | --- | --- | --- | --- |
| b7de10a | 0.36 to 1.15 | 41 s | 5 in 133,000 | held |
| With the barrier mended | 0.19 to 0.36 | 27 s | 1 in 110,000 | held |
| 3422c0e, `--scale 0.01`, on a quiet 8-core virtual machine with a disk | 0.18 to 0.40 | 27 s | 0 in 99,000 | held |

No run held its p99 to 50 ms: in the last it was 65 ms for one shard and 360 ms for several. Of a pause of 0.26 s, about 0.1 s is the child's barrier, 0.05 s its start and 0.02 s its promotion. The job does not record whether a restarted transaction had shown a result. `TestSplitsUnderLoadShowClientsNothing` allows its clients no error at all, and `sluice verify` checks each 40001.

This makes six splits, most with a fault at a random step:

```sh
sluice verify --shards 2 --splits 6 --count 6 --duration 10m --clients 8 --exporters 1 --bulk-mb 4 \
    --faults shard-split,shard-split-fault,shard-split-fault,shard-split-fault,shard-split-interrupt
```

At 819163b, 36 seeds of that on quiet 8-core machines made 216 splits under 749,000 transactions, and every promise held. In the undisturbed splits, a run's longest gap between two commits on the parent was 0.33 to 1.18 s, and over a second in three runs. That gap also includes the load's own DDL.

An earlier series had the cluster's ports in the range that the kernel gives to connections. One node that started afresh after a failed attempt found its port taken, and exited. It now waits for the port.

Not measured: a cluster on several machines. [The deletion has been redesigned since](bulk-work.md), for large shards.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### What clients see

| Step | Takes | Meanwhile |
| --- | --- | --- |
| Each new member copies the shard from its primary, and follows it. | As long as a base backup | Nothing changes. |
| The new shard elects a primary, and one transaction changes the ranges everywhere. | [A fraction of a second](split.md#figures) | Writes to the shard wait. Reads go on. |
| Each half deletes the other's rows. | About as long as writing the shard once | Reads and writes go on. Scans of the two halves skip those rows, and are slower. |

- A transaction that has written or locked anything on the shard gets 100 ms to finish. After that it is run again silently, or gets 40001 if it has shown a result. So split while no long load or migration runs.
- A transaction that has shown results and whose snapshot is older than the split may get 40001 when it comes to either half. So may one that began during the deletion, with a statement that cannot skip rows. At `READ COMMITTED`, one that read before the split and writes on the new shard gets it at the commit. A result that is already streaming goes on.
- A few statements cannot skip rows, and wait until the deletion is over. The command says how long the longest such write waited. Timeouts and cancels apply, `lock_timeout` too, and the wait does not count against `sluice.retry_timeout`.
  - Some DDL, `LOCK`, and code that may lock a table or use any.
  - Deleting a reference table's row, or changing its key, if other tables refer to it.
  - Writes to a table that has rules, or whose trigger can change the shard key.
  - Scans by a role that might have no right to the shard key: an `UPDATE` or `DELETE` that reads no column, and a statement that leaves the key out of a table with column grants.
  - A foreign key's action that changes a shard key. An `UPDATE` of a shard key too, once such an update of its session has met a duplicate and been restarted for it.
  - Some scans through a view that hides the key.
  - An upsert on a global key. When shard 0 is split, also an upsert into a plain table from a scan, and an `UPDATE` or `DELETE` of a plain table that has keys across shards.
  - `MERGE` with `NOT MATCHED BY SOURCE`, and a system column such as `xmin` in an explicit join.
- The deletion runs none of your code: no trigger, even with `ENABLE ALWAYS`, and no rule, policy, foreign key or index expression.
- Transaction ids, sequences, notifications and session-level advisory locks are not affected. Plain tables stay on shard 0.

The copies and the deletion give way to busy clients.

The deleted rows' space is used again after autovacuum, and the files do not shrink. A child of shard 0 empties its copies of plain tables and materialized views at once, unless they have a partial or expression index.

### Failures

Any node, and the command, may die at any step. Until the new shard serves, the old one has all the rows, and a failure only makes the command try again, at worst with new copies. An attempt holds writes back for 5 s at most. In that time the new shard remakes the hidden trigger of each distributed table that has one: with 14,600 such partitions on a busy machine, the first attempt ran out of time and the second took 4.6 s. It needs every shard's primary, the meta nodes and all the new members. Once the ranges have changed, the two primaries finish the deletion by themselves. After a failover they go on with the tables that are left.

| After the command was interrupted | Does |
| --- | --- |
| `sluice split 3` | Finishes that split, and does not begin another. |
| `sluice split 3 --abandon` | Gives it up, unless the ranges have changed. The new nodes delete their copies and wait for the next split; on one machine they are removed. |

Do one or the other soon. Until then the old shard sends its WAL to the new members, and no outcomes are purged.

An archive has no points from the change of ranges until the new shard's first base backup is done. A restore has as many shards as the cluster had at its point.

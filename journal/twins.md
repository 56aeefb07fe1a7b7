# Changing a placement while the table is in use

**The problem.** A placement was final. The way out was a new table and `INSERT ... SELECT`, with writes stopped, and with every view, grant and foreign key made again. `create_distributed_table` itself locks a loaded table for about 4 s a million rows. The aim was a pause under 2 s at any size.

## The design

Each shard gets a hidden twin with the table's physical layout. The twin is filled and kept up, and one DDL transaction then swaps the two tables' files in `pg_class`, as PostgreSQL's own rewrites do. The table keeps its OID, so nothing that refers to it changes.

| Question | Chosen | Others, and why not |
| --- | --- | --- |
| Where do changes come from? | A log of the table's own on each shard, written by a trigger's condition. | The change feed and `import`'s applier, which was the plan. That needs a replica identity, sends every change through shard 0, and makes the table look published. Its order across shards is of no use here. |
| How is a row found in the twin? | By its exact text, so the twin is a multiset. A unique key narrows the search, or else an index on a hash of the text. | By primary key alone, which tables need not have. The first version gave every twin an index on a SHA-256 of the text. That was one more index to build, and it took two `xml` values that differ only in their declarations for equal. |
| What is consistent with what? | Nothing across shards, or across pieces. A piece and the clearing of its part of the log share one local snapshot. | One snapshot of the cluster. It is needed only if the twin's indexes are unique, since a value that changes shards can be in two rows for a moment. A unique B-tree is laid out like any other, so they are not. The steps then claim no table, and the ledger never hears of them. |
| What of global keys? | Their entries get twins too. Each row gives one line for each. | Building them at the switch, as a new key is built. That reads the whole table under the lock, and `id PRIMARY KEY` is global in nearly every move. |
| How does the gateway learn what is asked? | It runs the statement on shard 0, compares the catalogs, and rolls back. | Parsing the call's arguments. The trial also gives every refusal before any work, the future keys' ids, and several tables in one statement. It only changes labels, and so locks no table. |
| Who runs the copy? | The table's owner, through a view of the superuser's that no other transaction sees. | The superuser: planning a scan runs an index's predicate, and reading a row's text runs a domain's check. The owner alone is held to forced policies. |

The same steps run inside a client's transaction, under its lock. So there is one mechanism for `alter_distributed_table` in both forms. `create_distributed_table` keeps its own move, which streams `COPY` from one shard and leaves that shard's rows in place. A shard cannot copy out and in at once, so twins are filled in rounds of 2 MiB.

[Indexes and paths](index-copies.md) tells how the twin gets its indexes, and how it is compared with the table.

## Outlasting a failover

At first the copy was one transaction with one cursor on each shard. Any failover began it again, it held back vacuum throughout, and DDL on the table waited for all of it, with clients behind that.

| Option | Verdict |
| --- | --- |
| Pieces by ranges of a key | A table need not have one, and an update can carry a row from one piece to another. |
| Keep each piece's snapshot, and test each change against its piece's | It works, but the snapshots must be stored and searched. |
| **Pieces by `ctid`, and a log of versions by their `ctid`** | Chosen. A version never changes its place, on a standby either. An update is a removal in one place and an addition in another, so nothing crosses pieces. |

A piece reads on from the shard's stored place, and deletes the log's entries in its range that its snapshot sees. What is left of the log is then exactly what the twins lack. Only the entries of one place need an order. The place is stored by the transaction that stores the rows, so a step whose outcome is unknown is simply taken again. Each index is a step too.

The advisory lock that keeps the reaper from the twins goes with shard 0's primary. The move takes it again within half a second, and the reaper looks twice, five seconds apart. A lease in the twins' row would have needed a clock, and a write for each beat during a long index build.

## What is shared

The first split's review became package `foresee`, which both use. Entries are hashed by the code that lookups use. The copying itself is not shared, since it is not the same logic:

| | Copies | Catches up by | Needs |
| --- | --- | --- | --- |
| Split | Files | Physical replication | A whole shard, and one that is empty |
| Import | `COPY` between two clients' connections, at one exported snapshot | A logical slot, in the order of commits | A replica identity; the source may be any PostgreSQL |
| Move | Lines between shards, at a snapshot for each piece | Its own log, in no order | The rows' own bytes and `ctid`, which no slot gives |

## Short pauses

The first version doubled its patience for the lock after every four tries. Beside a long export that ends in a long pause, and until then clients stood still half of the time. Now the patience stays at half a second, and the move first watches the tables' lockers, without a lock, until all are young. The price is that exports which always overlap keep it waiting.

A bulk write that commits just before the switch would have been applied under the lock. The switch now lets go after two steps, and catches up first. Writers that outrun the one backend which applies their changes are delayed, by a number in the twin's row that doubles while the log does not shrink. Locking them out for a step at a time would have deadlocked with transactions across shards.

On two idle shards, with 1,000 rows and three crowded cores, the first version locked the table three times:

| Lock | Before, ms | Change | After, ms |
| --- | --- | --- | --- |
| The trial | 394 | It skips the lock, and all that follows from the labels. | none |
| Making the twins | 388 | That locks nothing. Each shard then starts its log in a transaction of its own. | not timed; three `CREATE TRIGGER`s |
| The switch | 742 | It takes its locks first, so that shard 0 does not run the statement twice when another shard is busy. | the same when idle |

The switch is nearly all work on catalogs: `reconcile` on shard 0 and then on the others, and describing the table twice.

## What went wrong

- **A step overtook the commit before it.** Two of five moves of 1,000 rows failed with "other DDL has changed the table", and none of a million. The steps take no snapshot, and so did not wait for the prepared transaction that had made the twins. We had thought of that between steps, and used a row lock. But nobody can wait for a row that is not yet visible. It is now an advisory lock.
- **A failover of shard 0 ended the move.** The lock that keeps the reaper from its twins went with the primary. Our test let the move finish before the reaper's next round, and a model that tested it did not. It now takes the lock again.
- **A dropped deferrable global key left PostgreSQL's own check muted.** Until now such a key could only go with its constraint.
- **The guard against misplaced rows is named by the key's type**, so a new key of the same type would have kept the old guard.

The last two were found by reading all that depends on a placement, before the first run.

- **Under `sluice verify` the first move never began.** The short patience also covered the schema's lock, which that load's migrations nearly always had. Only other DDL queues behind that wait, so it now has no limit.
- **An import made every move refused.** It leaves an SQL function with an empty body, which the catalog [took for compiled code](bugs/empty-function-is-compiled.md). The generated race with an import found it.

## Figures

The first version, with `pgbench` on four unreplicated shards, at a load of about 120 on 32 cores, one run each. Times are seconds, with the slowest of 200 writes a second in brackets.

| Change | 1 million rows | 8 million |
| --- | --- | --- |
| plain to `id` | 10.2 (0.35) | 111 (0.93) |
| to `buyer`, which makes `id` a global key | 13.6 (0.50) | 187 (1.42) |
| back to `id` | 6.5 (0.47) | 87 (1.07) |
| to plain | 15.0 (0.32) | 205 (1.67) |
| `create_distributed_table`, for comparison | 4.0 (3.92) | 52 (51) |

The pause grew with the size. Those runs dropped the old files in the switch, and `COMMIT PREPARED` removes files before it lets go of its locks. They now go in a transaction of their own. The next run had two shorter pauses and two longer ones, so on this machine that gain is not shown. We have not found where those two fell.

One run had 10 million rows, on 6a0b8132, with six cores that up to five other clusters shared. The table was distributed in 809 s and got another key in 820 s, and the slowest transactions took 1.46 and 2.21 s. The books, trigger, policy and rights were checked after the first. It was stopped for lack of time during the third move, so the subscriber was never compared. **So a pause under 2 s at that size is not shown.**

The present version's figures are in [the manual](../docs/placement.md). With other work crowding the same three cores, 2 million rows were distributed in 155 s, and the slowest transaction took 1.5 s. Two such runs at once, of 20,000 rows, had 1.6 to 2.3 s. What the gateway's hashing and the dropped index gain by themselves is not measured.

## Checks

`test/twins` holds a move at each of eight steps, by a gate that it writes into shard 0's functions. Under checked transfers it then races that step with drawn DDL, a split, a restore point, an import and the death of either primary, and runs `amcheck` on every shard. Failovers, restore points and a following import must not even cause a refusal. `sluice verify` has `move-table` and `overlap-move`.

## Left open

- The switch's pause is about half a second of processor time on catalogs, spread over dozens of functions. Where `sluice verify` had ten times the work that three cores could do, it took 5 to 14 s, with its wait for the schema's lock. That load's own migrations took as long. The other shards could run the statement beside shard 0, and not after it, which would save about a third.
- A partitioned table's leaves are followed and swapped one after another, so the pause grows with their number. With 50 it was [1.5 s](ddl-costs.md#results).
- Reading, dealing and writing take turns. The gateway could deal one round while the shards do the next.
- A split ends a move, which could begin again by itself.
- A reference table can be made online only as part of a `SELECT` that has one of the three calls.

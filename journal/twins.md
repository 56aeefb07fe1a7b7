# Changing a placement while the table is in use

**The problem.** A placement was final. The way out was a new table and `INSERT ... SELECT`, with writes stopped, and with every view, grant and foreign key made again. `create_distributed_table` itself locks a loaded table for about 4 s a million rows. The aim was a pause under 2 s at any size.

## The design

Each shard gets a hidden twin with the table's physical layout. The twin is filled and kept up, and one DDL transaction then swaps the two tables' files in `pg_class`, as PostgreSQL's own rewrites do. The table keeps its OID, so nothing that refers to it changes.

| Question | Chosen | Others, and why not |
| --- | --- | --- |
| Where do changes come from? | A log of the table's own on each shard, written by a trigger's condition. | The change feed and `import`'s applier, which was the plan. That needs a replica identity, sends every change through shard 0, and makes the table look published. Its order across shards is of no use here. |
| How is a row found in the twin? | By a digest of its text, with an index for it. The twin is a multiset. | By primary key. Tables without one would have needed a scan for each batch, and a second mechanism. The price is one more index to build. |
| What is consistent with what? | Nothing across shards. A shard's cursor and the clearing of its log share one local snapshot. | One snapshot of the cluster. It is needed only if the twin's indexes are unique, since a value that changes shards can be in two rows for a moment. A unique B-tree is laid out like any other, so they are not. The steps then claim no table, and the ledger never hears of them. |
| What of global keys? | Their entries get twins too. Each row gives one line for each. | Building them at the switch, as a new key is built. That reads the whole table under the lock, and `id PRIMARY KEY` is global in nearly every move. |
| How does the gateway learn what is asked? | It runs the statement on shard 0, compares the catalogs, and rolls back. | Parsing the call's arguments. The trial also gives every refusal before any work, the future keys' ids, and several tables in one statement. It costs a third short lock. |
| Who runs the copy? | The table's owner, through a view of the superuser's that no other transaction sees. | The superuser: planning a scan runs an index's predicate, and reading a row's text runs a domain's check. The owner alone is held to forced policies. |

The same steps run inside a client's transaction, under its lock. So there is one mechanism for `alter_distributed_table` in both forms. `create_distributed_table` keeps its own move, which is 2.5 times as quick because it streams `COPY` from one shard. A shard cannot copy out and in at once, so twins are filled in steps of 1 MiB.

## What went wrong

- **A step overtook the commit before it.** Two of five moves of 1,000 rows failed with "other DDL has changed the table", and none of a million. The steps take no snapshot, and so did not wait for the prepared transaction that had made the twins. We had thought of that between steps, and used a row lock. But nobody can wait for a row that is not yet visible. It is now an advisory lock.
- **A failover of shard 0 ended the move.** The lock that keeps the reaper from its twins went with the primary. Our test let the move finish before the reaper's next round, and a model that tested it did not. The move now begins anew.
- **A dropped deferrable global key left PostgreSQL's own check muted.** Until now such a key could only go with its constraint.
- **The guard against misplaced rows is named by the key's type**, so a new key of the same type would have kept the old guard.

The last two were found by reading all that depends on a placement, before the first run.

## Figures

`twins/measure.sh` on four unreplicated shards, at a load of about 120 on 32 cores, one run each. Times are seconds, with the slowest of 200 writes a second in brackets.

| Change | 1 million rows | 8 million |
| --- | --- | --- |
| plain to `id` | 10.2 (0.35) | 111 (0.93) |
| to `buyer`, which makes `id` a global key | 13.6 (0.50) | 187 (1.42) |
| back to `id` | 6.5 (0.47) | 87 (1.07) |
| to plain | 15.0 (0.32) | 205 (1.67) |
| `create_distributed_table`, for comparison | 4.0 (3.92) | 52 (51) |

The pause grew with the size. Those runs dropped the old files in the switch, and `COMMIT PREPARED` removes files before it lets go of its locks. They now go in a transaction of their own. The next run had two shorter pauses and two longer ones, so on this machine that gain is not shown. We have not found where those two fell.

## Left open

- A failover starts the table's copy again, since that is one transaction.
- Backends hash the keys, at several times the cost of copying a row. The gateway could.
- `sluice verify` does not move tables. `test/twins` does, under writers, failovers and crashes of the gateway, and runs `amcheck` afterwards.

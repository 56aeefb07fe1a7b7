# Running other people's applications

## Problem

Tests written beside the code share its assumptions. So the same programs ran against Sluice (4 shards) and one PostgreSQL 15, and their output was compared: Knex (tenants with uuid keys), Sequelize (a social graph), TypeORM (a ledger), Drizzle, ActiveRecord, GORM, golang-migrate (time series), goose, the job queues pg-boss, Graphile Worker and River, and about 100 single statements. The differences were all refusals, but for `drizzle-kit` noticing the increment of an interleaved sequence. The programs were throwaway. What they found is in `test/schema`.

| Refused | What became of it |
| --- | --- |
| Session-level advisory locks, which most migration tools take | Provided. |
| `UNLOGGED` | Accepted. A logged table keeps every promise of an unlogged one. |
| Code with both DDL and rows | Runs on shard 0, and its DDL is relayed. |
| Audit and running-total triggers without a declaration | Accepted where it can be proved that they stay on one key. |
| A queue's claim at READ COMMITTED | Its write touches only rows that it has locked, so it needs no shared snapshot. |
| Temporary tables, `LISTEN` and `NOTIFY`, materialized views of distributed tables, `now()` triggers on reference tables | Built later; see [stored-code](stored-code.md). |
| Other temporary objects | Still refused. |

Reading the code for the relay turned up two wrong answers. A `DO` block that filled a table it had just created did so on every shard, because the scan of names knew no such table. And the check on rows that functions insert missed partitions.

## The snapshot after LOCK TABLE

PostgreSQL takes a REPEATABLE READ snapshot after a leading `LOCK`. Sluice imports its snapshots, which PostgreSQL refuses once `ACCESS EXCLUSIVE` has assigned an xid.

| Option | Why not |
| --- | --- |
| Queue such transactions for a turn before the snapshot (built first) | It missed writers that take no table lock. |
| Restart if anything committed between snapshot and lock | Under load something always has. |
| Lock in `EXCLUSIVE` mode, import, then upgrade | It deadlocks with readers, and a second `LOCK` comes too late. |

Chosen: lock first, then let each branch take PostgreSQL's own snapshot while commits are held back, as READ COMMITTED writes do. It costs two round trips, and only such transactions pay. The last two options were only reasoned about.

## Advisory locks

A table of locks in etcd would survive a failover, but would not exclude `pg_advisory_xact_lock`, and needs leases for dead gateways. A backend kept on shard 0 gives both for free. Its locks can be lost, and dropping the connection, as PostgreSQL would, breaks the promise that trouble on a shard never does. A single error would be retried and forgotten. So the session fails every statement until it has released them.

Waiters poll, since a waiting backend has a snapshot, for which the holder's `CREATE INDEX CONCURRENTLY` would wait. The price is no fairness and no deadlock detection.

## Order of interleaved ids

Keeping shards' sequences in step takes a visit to one shard for each insert, or ids made from the time, which do not fit `integer` and break `setval(max(id))`. Neither is cheap, so the first release only stated the limit. The visit is now [made](sequences.md).

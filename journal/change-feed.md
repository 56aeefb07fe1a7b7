# Where does the change feed come from?

**Problem.** A consumer must get whole transactions, once, in the order of their commits, from shards that each have a part of them. Positions must outlast failovers and splits, and a consumer that stops must not fill a disk.

## Options

| Option | Why not, or why |
|---|---|
| A logical slot on each shard | PostgreSQL 15 loses them at a failover. `wal_level = logical` makes unpublished tables pay. A split's deletion of strays would be decoded as deletes. Read, not tried. |
| Triggers that call `pg_logical_emit_message`, with members reading the WAL | It is the cheapest capture, and has no single log. But each commit needs a further record with its timestamp, each node a "closed up to" record, each member a slot that holds WAL, and the gateway a merge that follows splits. That touches the commit path, the wire and the WAL's retention, which are the three things that the guarantees rest on. Designed, not built. |
| **Triggers that insert into a table, and a log on shard 0** | Chosen. Durability, atomicity, rollback to savepoints, failover and backup all come from ordinary transactions. "All commits up to T" is just a snapshot at T, which the simulation checks already. No node changed at all. |

The price is that a change is written twice more and deleted twice, and that all changes pass through one gateway and shard 0. That will not carry the writes of hundreds of shards. The log's format and everything after it would stay if the capture moved to the WAL.

## What took thought

- **No leader.** Any gateway may make a round. It reads first and locks the head second, and drops what the head shows to be logged. A change is purged only after it is logged, so a snapshot can lack only changes that the head covers. An idle feed therefore writes nothing.
- **A new slot locks first**, so that its snapshot is exactly the head's. The round's own transaction stays open to keep that snapshot on the shards.
- **Order within a transaction** is the batch's number, which the node tells the backend with the time, and then the WAL position on the shard. The capture is in the trigger's `WHEN`, which runs as the row changes. An `AFTER` trigger's body would run after nested writes.
- **Layouts** are named by a hash of all that decoding needs, and each change carries that name. DDL in the middle of a transaction then needs no care, and neither does a dropped table.
- **Additions that are paid at the commit** had no time told to them, and so no id. They now take the last batch's.
- **A hole must not take the next slot too.** A change whose outcome has expired cannot be ordered, so all slots become lost. That is committed first, then the change is purged, and only then may a slot be made.
- **`FOR ALL TABLES` covers Sluice's own tables** as far as PostgreSQL knows, and it refuses to delete from a published table without an identity. They all have `REPLICA IDENTITY FULL` now, which costs nothing below `wal_level = logical`.
- **`REPLICATION` is kept out of `pg_authid`.** There it would let a function make a physical slot on one shard.

## Measured

The ticket sale at 13,000 statements a second, on ten quiet cores with 8 shards of 3, at scale 0.03. Each of three runs had 40 s without a publication, and then 20 s with all tables published and `pg_recvlogical` reading.

| | Without | With |
|---|---|---|
| Processor time a statement, µs | 557, 546, 548 | 630, 666, 663 |
| Multi-shard p99, ms | 49, 39, 48 | 113, 158, 147 |

The aim was a tenth more, and is missed. All of the rise is on the shards. We suspected the capture's six `SET` clauses and the purge, and were wrong. In a profile of PostgreSQL (two unreplicated shards, 3,000 statements a second, 6 s) the capture has 20% of the samples, and they are spread: 7.5 for its `INSERT`, 2.8 for reading the trigger's condition anew in each statement, 2.7 for those clauses, and most of the rest for PL/pgSQL. The purge's deletes have 0.2. So no small edit halves the cost; a capture from the WAL would. One sample in each run had the slot 280 to 450 kB behind, which is about a second, with a consumer that confirmed once a second.

## Known costs

The feed's own commits on shard 0 look like any commit to a statement that proves nothing about its tables. Such a transaction can get a needless 40001 at `SERIALIZABLE` while a consumer is connected. Layouts are never deleted: each change of a published table's schema leaves about a kilobyte.

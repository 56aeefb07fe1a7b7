# Sequences

## Problem

`serial` and identity values must be unique across shards, also when they are the shard key, and after `setval`, `RESTART`, a failover or a restore into a cluster of another size. The options below were weighed by reasoning; only the chosen one was built.

| Option | For | Against |
| --- | --- | --- |
| All values from shard 0 | Exactly PostgreSQL's behaviour. | A value is only safe once shard 0 has replicated it, so every insert commits on shard 0 too. A trigger on another shard cannot get one at all. |
| Gateways cache blocks from shard 0 | Few visits to shard 0. | Triggers still cannot get one, every `INSERT` and `COPY` must be rewritten, and `setval` must reach all caches. |
| A separate range for each shard | No coordination. | `setval(max(id))`, which ORMs run after loading data, moves shard 0 into another shard's range. `integer` has too few values to split. |
| Interleaved: shard i of n gives i, i+n, ... | No coordination, and the value is replicated with its row. Values stay small. | No order across shards. A key's value is needed before its shard is known. |

## Decision

Both the first and the last, by use. A sequence behind a shard key or a reference table needs a visit to some shard before the insert anyway, so it stays on shard 0 and gives 1, 2, 3. A sequence behind any other column of a distributed table is interleaved, so the common `(tenant, id)` table inserts on one shard.

`setval` on an interleaved sequence cannot be PostgreSQL's own: between setting shard 0 and realigning it, a concurrent insert would take a value from another shard's series. It runs as DDL, under the lock that `ALTER SEQUENCE` takes against `nextval`.

One idea was dropped: exhausting the unused copies of shard 0's sequences, so that a stray `nextval` elsewhere fails. `ALTER SEQUENCE ... MAXVALUE` would then fail on those copies. The scan of function bodies refuses such calls instead.

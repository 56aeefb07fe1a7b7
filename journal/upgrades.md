# Upgrades

## Problem

Much of Sluice is SQL inside each shard, and the first release installed it once and for all. Nearly every later fix changes one of those functions. A cluster must take the new ones whole, through a crash, and while transactions are in doubt. The options were weighed by reasoning.

| Option | Why not |
| --- | --- |
| A numbered migration for every change | Each edit of a function is written twice, and the current text is in no one place. |
| Drop the schema and install it again | Users' views, defaults and triggers hold the OIDs of Sluice's functions. |
| Do it all from a gateway | The node needs its new functions before it can serve one. |
| Do it all when a primary starts | A prepared transaction keeps its locks until the shard serves, so the two would wait for each other. And shards must agree on the new descriptions. |

## Decision

Two parts, each one transaction.

**The primary**, before it serves, compares a digest of the scripts with the stored one. If they differ it first ends any [change of the schema that is in doubt](bugs/upgrade-in-doubt-reindex-hang.md), and then runs the steps that it has not run, which change tables, and then all scripts again. A function is replaced in place. One whose result or parameter names changed is renamed out of the way, and what the scripts no longer define is dropped. Even `CREATE OR REPLACE VIEW` needs an exclusive lock, which prepared DDL would block for ever. So views are renamed by an update of `pg_class`, which takes none, and dropped if they can be.

**The first gateway** then runs `sluice.upgrade` as ordinary DDL on all shards, and has every object described again. It waits behind whatever was in doubt, and may lock users' objects, as turning interleaved sequences back does. It does not read the old descriptions, so their format is free to change.

`test/upgrade` builds 388c4e5 and caab299 from the repository's history, and leaves a transaction prepared that holds every kind of lock on Sluice's objects. It kills a node in each part and amid the rebuilding of indexes, and compares the result with a new cluster, definition by definition. It also lets caab299 get stuck in an upgrade, in each of three ways, before today's program opens the cluster. 388c4e5 cannot serve on PostgreSQL 15.20, so the test first patches the one line in which it writes snapshot files.

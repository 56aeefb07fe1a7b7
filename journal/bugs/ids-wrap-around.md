# Old shards lost tables, stored wrong values and could not upgrade

**Found by** a model that moved a stopped cluster's counters with `pg_resetwal`. At 1,000 ids a second, 2^31 takes 25 days.

**Cause.** Transaction ids and object ids have 32 bits. A signed difference orders two of them only if both are recent. Files keep their numbers for good, and so do frozen rows their `xmin`.

| Place | What went wrong | Now |
| --- | --- | --- |
| `damage/unborn.go` | After a crash, the node emptied an old table that vacuum had shortened. Once 36 of 15,000 rows were left. It also removed one that had got its first rows just before a checkpoint. | The saved measurement lists every relation. What it lacks is new. |
| The same | An unlogged file stayed if the checkpoint had reserved its number. Another member gives that out again after 2^32. | It goes, whatever its number. |
| `damage/inventory.go` | The loss of an old table's file went unnoticed. | Only ids between the inventory and now are too young, and a file that was seen before always counts. |
| The install | It failed with 42P13, after younger shards had upgraded. No release opened the cluster. | It notes the `ctid` of each function before it begins. |
| `sluice.recompile` | A migration stored 13.00 for 12.50. | `sluice.is_own` |
| `bind_stored`, `touched`, `has_frozen_clock` | DDL went through the whole schema, and waited for unrelated tables. | `sluice.is_own`, as in `emptied`, `record_collations` and `require_no_deferred_checks` |
| `sluice.is_own` | A frozen row counted as written by the transaction that had its id again. Copies of a reference table then seemed to differ. | It reads the row's header. |
| `scope/stored.go` | An overload with a lower OID counted as older than a view, and could take over the view's call. | Descriptions hold the schema version that made the object. |

| Considered | Why not |
| --- | --- |
| A window of a million ids | It is wrong for that long in every epoch, and for a transaction with more savepoints. |
| Only keeping a shortened file's entry | It leaves the table that was empty at the measurement before. |
| `pg_xact_status` alone | It is asked about the new transaction of that number. No SQL function shows that a row is frozen, so the header comes from `pageinspect`. |
| `sluice.is_own` during the install | The install is replacing it. |

A wrong guess: a high `COST` on the header's check, to have it run last. The planner then printed every definition first, and DDL waited for unrelated tables as before.

**Found right.** Snapshots, notifications and two-phase files use 64 bits. `Mark.Widen` and the WAL's unfinished transactions compare only running ones, which PostgreSQL keeps within 2^31. Shards may order a table's indexes differently, and `ddl/like.go` and `alignKeyIndexes` allow for that. A stamp uses `xmin` only as part of a hash.

**Limits.**

- A view and an overload that both come from 0.3.0 or before are still ordered by OID. Nothing else records their order.
- If a crash falls between a checkpoint and its measurement, files made since the one before are ordered by number. An unlogged file with a reserved number then stays. If that measurement is of 0.3.0 or before, nothing is cleared.

**Tests.** `test/age`, and `age_test.go` in `internal/shard/postgres`. `test/ageing` moves the counters.

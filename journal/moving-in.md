# How are another server's changes replayed across shards?

**Problem.** Moving in stopped writes for a whole dump and restore. Following the old server means writing its rows without running their triggers and cascades a second time, exactly once, and faster than it makes them.

## Keeping triggers and foreign keys out of the way

| Option | Verdict |
|---|---|
| Let the applier set `session_replication_role` | It would also turn off the hidden triggers that keep global keys' entries. Not tried. |
| Create triggers and foreign keys at the switch | Each is a DDL statement on all shards, inside the pause, and keys would need validating. Not tried. |
| Leave keys on, and order the changes | Fails for cycles, swapped unique values and statements that write a child before its parent. Not tried. |
| **One call that turns them off and on for the whole cluster** | Chosen: `sluice.suspend_triggers`. Keys are built and validated right after the copy, when the rows are one snapshot. The switch has one DDL transaction, which also commits the new phase. |

## Applying

A batch is reduced to the rows that are gone and the rows that are there: one `DELETE` and one `COPY` for each table. There are no updates, so a changed shard key, a changed primary key and two rows that swap a unique value need no code. The stream leaves out large values that have not changed; they come from the `DELETE`'s `RETURNING`. In a table without a key, all equal rows are deleted and the surplus is put back. The price is that each update rewrites its row's global entries, and that each `DELETE` asks all shards.

## Stopping writes

Locking all tables in one transaction can deadlock with the application, or starve. Instead each table gets its refusing trigger in a transaction of its own. `CREATE TRIGGER` waits for that table's writers, and one that goes on to a fenced table fails, as it would a moment later anyway. Undoing it replaces the trigger's function, which takes no lock. [Sequences](bugs/old-sequence-repeats-numbers.md) are stopped last, and a switch [compares both sides](bugs/open-migration-loses-table.md) before and after.

A slot begins silently at its own confirmed position, if that is later than the one asked for. After a restore of the follower that would skip changes. So only stored positions are confirmed, and each start compares the two.

## Left out

A copy that is cut short starts over, since its snapshot is gone. Keeping finished tables would leave them at different moments, and foreign keys could then be validated only after catching up, which needs the indexes first.

## Seen

One run on a crowded machine, with four unreplicated shards: a marketplace's schema with global and foreign keys, and pgbench's at scale 10, under 500 transactions a second. The 1.16 million rows of 20 tables took about a second, and the 229 statements of the schema 41 s. Writes were stopped for 0.5 s. Switching back stopped them for 4.7 s, since on the cluster each table's trigger is a DDL transaction. Creating those triggers ahead, and only replacing their function in the pause, should mend that.

One table of 10 GB gave the [manual's figures](../docs/import.md). Its sum equalled the acknowledged updates after both switches.

The first version read each key column from a map in a loop of its own, so the columns' arrays were in different orders. Only a table with a key of several columns showed it.

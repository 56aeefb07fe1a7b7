# An index on a new time column lacked the old rows

Found by a model testing migrations. The last release has it too.

## How it showed

One block, or one `ALTER TABLE`, added a column with `DEFAULT CURRENT_TIMESTAMP` to a distributed table with rows, and indexed it. A lookup by that time found none of 20,000 rows, and a unique key let each of them in a second time. A `CHECK` in the same statement passed though the stored values broke it.

## Cause

Each shard evaluated the default by its own clock, and built the index from that. The gateway then gave all shards one value by overwriting `attmissingval`, the place where PostgreSQL keeps it for old rows. Nothing rebuilt the index.

## Fix

Shards now [compute the transaction's time themselves](../commands.md#filling-old-rows), so the usual case has no repair. Where one remains, `sluice.set_missing_value` declines if an index or constraint depends on the column, and the gateway updates the rows instead, which maintains indexes and tests checks.

The first version of that would have missed rows committed after a REPEATABLE READ snapshot, since `UPDATE` does not see them. Another developer noticed that by reading it. The table is now rewritten first at that level.

## Cost

That `UPDATE`, when `EXECUTE` or a function adds such a column and the same statement indexes or checks it. It fails if an old row breaks a `NOT VALID` check of the table.

## Test

`TestIndexesAndChecksSeeTheTimeThatOldRowsKeep` and `TestRowsAfterTheSnapshotGetTheSameTime` in `test/schema`.

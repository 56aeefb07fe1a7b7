# ON CONFLICT DO NOTHING left a reference table's copies different

Found by a model reading the code, as a lead, and shown by a model testing what transactions see.

## How it showed

At READ COMMITTED, an insert of two rows ran beside two deletes, each of which had got further on another shard. Each copy passed over another row, and the counts were equal. A trigger's `SELECT INTO` without `ORDER BY` did the same with no race, once the copies had their rows in different orders.

## Cause

Only the counts were compared. `DO NOTHING` locks no row that it passes over, and sees past its snapshot. Each copy has its own order of rows.

## Fix

Such a write returns a hash of each row from every copy, and the gateway compares the sums. After `DO NOTHING` a difference is a conflict. After code that reads tables it would come again, so the write is refused.

Two designs lost. Writing shard 0 first leaves a gap where the input has a key twice, or the table two unique keys. A hidden trigger that sums up would cover every write, but an internal trigger makes `DISABLE TRIGGER ALL` need a superuser.

## Cost

A hash for each row and copy, only where code reads a reference table or `DO NOTHING` has several rows.

Writes that cannot return their rows were left out at first, and [came next](uncompared-writes-split-reference-copies.md). For a role that may not read the table, `DO NOTHING` at READ COMMITTED gets 40001 after any commit on it.

## Test

`TestCopiesAgreeOnWhatAnUpsertPassesOver` and `TestCopiesDoNotGoByTheirOwnOrder` in `test/transactions`.

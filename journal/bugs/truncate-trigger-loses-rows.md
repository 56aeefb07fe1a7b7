# A TRUNCATE trigger, or a migration in a procedure, lost committed rows

Found by a model reading the fixes to DDL, and reproduced by the model that fixed it.

## How it showed

A `BEFORE TRUNCATE` trigger copied the table to an archive. A transaction wrote something, another client inserted a row, and the first then truncated the table and committed. The row was in neither table. A procedure or function that alters a table and copies its rows lost the row in the same way. The same text in a `DO` block got 40001.

## Cause

DDL is sent as a statement that needs no snapshot, so the lock rule is not checked for it. The exceptions were a list of kinds of statement: `DO`, `CREATE TABLE AS`, `REFRESH` and `SELECT INTO`. The trigger's query ran on the branch's old snapshot, after a lock whose last holder that snapshot lacked.

## Fix

Whatever runs code that uses rows now counts as a query, be it `DO`, `CALL` or `SELECT`. So does a `TRUNCATE` that may fire a trigger which uses rows. It locks plain tables in a statement of its own first. Otherwise a `TRUNCATE` that begins its transaction would take its snapshot, wait for a writer, and have to start again.

Only shard 0 needs this. On a distributed or reference table such a trigger can write nothing.

## Cost

In a `REPEATABLE READ` block these statements can get 40001, as a `DO` block does, if others commit on shard 0 since the snapshot. In autocommit and at `READ COMMITTED` they wait and go on.

## Test

`TestTruncateTriggerSeesTheTablesLastWriter` and `TestMigrationInAFunctionSeesTheTablesLastWriter` in `test/transactions`.

# An old CHECK restarts a migration that reads no row

Found by a model testing the fixes to schema changes.

## How it shows

A table has a `CHECK` whose function reads another table. A `REPEATABLE READ` transaction has read something, others then write both tables, and it runs `ALTER TABLE ... SET DEFAULT`. It gets 40001, where the last release and PostgreSQL go on. Running it again helps.

## Cause

`checkLookups` restarts DDL whose functions may have read an old snapshot. It takes all of a changed table's checks and indexes for new. Leaving out the functions that the table used before would miss a new check that calls the same function, so a fix needs the commands to note which constraints they tested.

## Fix

A function that the table used before counts only if the commands may have tested rows with it: if they bring a check, index expression or generated column that calls any stored function, or rewrite, convert, attach or validate.

The test showed the opposite fault too. `VALIDATE CONSTRAINT` changes no description, so it was never checked, and could pass rows by an old snapshot. It now counts.

I first expected 40001 for every such statement. A shard that has imported no snapshot reads its latest rows, and rightly gives 23514 or nothing. So the test uses rows that break the check.

## Cost

None.

## Test

`TestAMigrationThatReadsNoRowBesideAnOldCheck` in `test/schema`.

# An old CHECK restarts a migration that reads no row

Found by a model testing the fixes to schema changes. It is open: it came too late for a fix to be tried.

## How it shows

A table has a `CHECK` whose function reads another table. A `REPEATABLE READ` transaction has read something, others then write both tables, and it runs `ALTER TABLE ... SET DEFAULT`. It gets 40001, where the last release and PostgreSQL go on. Running it again helps.

## Cause

`checkLookups` restarts DDL whose functions may have read an old snapshot. It takes all of a changed table's checks and indexes for new. Leaving out the functions that the table used before would miss a new check that calls the same function, so a fix needs the commands to note which constraints they tested.

## Test

`TestAMigrationThatReadsNoRowBesideAnOldCheck` in `test/schema`, marked as a known bug.

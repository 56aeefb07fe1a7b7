# A concurrent build ignored cancels and timeouts

Found by a model testing the fixes to schema changes.

## How it showed

While another open transaction had run any DDL, `CREATE INDEX CONCURRENTLY` waited for it past `statement_timeout`, `lock_timeout` and a cancel request.

## Cause

The index gets its name in a transaction of the gateway's own, which takes the schema's lock. That was made not to hear cancels, like the one that clears up after a failure. `DROP INDEX CONCURRENTLY`, `VACUUM FULL` and `REINDEX` end in such a transaction too.

## Fix

The session's interrupts are passed on to it, and it has the session's `lock_timeout`. A build that is stopped there is dropped like any other that fails. Clearing up still hears no cancel, and has its own time limit.

The tester also saw 53300 when 60 sessions sent `IF NOT EXISTS` for an index that was there, since each queued for the table's builds. Such a statement now answers before it queues.

## Cost

A `VACUUM FULL` or `REINDEX` that is stopped in that last wait [fails](vacuum-full-gives-08007-without-id.md), although its work is done.

## Test

`TestTimeoutsReachABuildThatWaitsForOtherDDL` in `test/schema`.

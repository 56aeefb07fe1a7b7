# Ordered locks took square time

Found by a model testing the limits.

**How it showed.** `ORDER BY ... FOR UPDATE` took 0.2 s for 12,500 rows, and over 20 s for 200,000.

**Cause.** The step that locks compared each row's name with an array of all candidates.

**Fix.** In an ordered lock the names are a hashed subquery. Locking a thousand rows at a time would also do, but each try there takes a savepoint.

I first hashed them for all claims. A claim of two jobs then took 6 to 9 ms in place of 4 to 6, on a crowded machine. So those that skip locked rows keep the array, and lock a thousand rows at a time.

**Cost.** On three shards, 100 rows take 17 ms and took 22. 60,000 take 0.6 s and took 3.9.

**Test.** No timed test. `TestJoinsLockTheRowsThatPostgreSQLDoes` and those of `ordered_locks_test.go` cover the step.

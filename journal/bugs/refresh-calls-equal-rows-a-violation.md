# REFRESH CONCURRENTLY gives 23505 for equal rows

Found by a model comparing errors with PostgreSQL's. It is open. The refresh fails and changes nothing either way.

## How it shows

If the query gives two rows that are equal in every column and have no NULL, PostgreSQL fails with 21000. For rows that only share a unique key it gives 23505. Sluice gives 23505 for both.

## Cause

PostgreSQL first stores the rows in a table without indexes, and looks for equal ones. Sluice inserts them into the view, whose index stops at the first clash.

## What was weighed

| Option | Against |
| --- | --- |
| Turn every such 23505 into 21000 | It would be wrong for rows that differ elsewhere. |
| Run the query again after the error | Every refresh would need a savepoint on all shards, and its functions would run twice. |
| Stage the rows in a temporary table | Every refresh would write them twice, and its transaction could then run no DDL. |

## Test

`TestAConcurrentRefreshWithEqualRows` in `test/schema`, marked as a known bug.

# A row limit on an EXECUTE dropped writes

Found by a model testing the fixes to sessions. Its script was lost, so the bug was reproduced from its name and the commit that it blamed.

## How it showed

`EXECUTE p(1)` of a prepared `SELECT finish(k) FROM jobs`, run through a portal with a limit of three rows, finished three jobs. PostgreSQL finishes all eight. The same tester noted that asyncpg's `fetchval` of `SELECT nextval('s') FROM` a distributed table had begun to get 0A000.

## Cause

[A row limit limits a SELECT's writing functions](row-limit-runs-all-writes.md). But to PostgreSQL `EXECUTE` is a utility statement, which runs to its end and keeps its rows. The gateway replaces an `EXECUTE` by the statement that it names, and forgot where that had come from.

Comparing thirty kinds of query with PostgreSQL showed a sibling. A call in an aggregate's argument is made for all groups before the first is returned, and a cursor on each shard in turn reached only the first shard's.

`nextval` over a distributed table takes two steps, of which the second numbers the gathered rows on shard 0. Only a query of one step could become a shard's cursor.

## Fix

A portal remembers that it came from an `EXECUTE`, and then runs to its end. So does a query whose writing calls are all in aggregates, sort keys or under `DISTINCT`. A first version also counted calls in the `WHERE` of a sorted query. That was wrong, since an index may give the order, and a queue that takes an advisory lock there relies on it.

If all earlier steps only read, and the last runs on one shard, that step becomes the cursor. The sequence then moves as far as PostgreSQL's.

## Cost

None for other queries. A distributed function under an `ORDER BY` of other columns is still refused with a row limit, since the shards' cursors would have to run ahead to be merged.

## Test

`TestARowLimitDoesNotLimitAnExecute` and `TestARowLimitAcrossShards` in `test/session` compare with PostgreSQL.

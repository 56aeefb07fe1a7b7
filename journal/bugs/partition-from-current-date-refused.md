# A partition's bound could not use CURRENT_DATE

Found by a model comparing with release 388c4e5.

## How it showed

`FOR VALUES FROM (CURRENT_DATE + 1) TO (CURRENT_DATE + 2)` got 0A000. It ran on the earlier release.

## Cause

Each shard would read its own clock, so such bounds had been refused.

## Fix

The gateway rewrites the keywords to use `now()`, as it does elsewhere. PostgreSQL stores only the result, so nothing shows of that. A test that expected the refusal now checks that every shard takes a row of exactly that time.

## Cost

None.

## Test

`TestAPartitionsBoundTakesTheTransactionsTime` in `test/schema`.

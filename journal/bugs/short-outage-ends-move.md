# A second without the oracle ended a move

Found by a model that paused nodes under load.

## How it showed

The meta nodes paused for 2 s as a move started or switched. It got 40001, and lost all that it had copied.

## Cause

The transactions that lock tables have one second for retries, so that they hold nobody up. A restart that had used up this time counted as final, like one for a fenced id.

## Fix

Such a try counts as an outage, for which a move waits ten minutes. A fenced id fails at once, and so still ends it. Clearing an earlier move's leftovers waits as long.

## Cost

None.

## Test

`TestAMoveOutlastsASilentOracle` in `test/twins`.

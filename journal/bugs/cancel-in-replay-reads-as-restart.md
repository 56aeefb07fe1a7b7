# A timeout early in a replay was reported as 40001

Found by a model running the whole suite under load.

## How it showed

`TestStatementTimeoutRunsThroughRetries` failed once, with "its statements were answered differently" in place of 57014.

## Cause

The first guess was the changes to checkpoints made just before. But by reading, the race is older. A replay first repeats the replies that the client has, here that to `NOTIFY`. Any error during that counts as a different answer, and so did the timeout.

## Fix

The replay is abandoned as before, and a cancel or timeout keeps its own error.

## Cost

None.

## Test

`TestACancelEarlyInAReplayIsReportedAsSuch` in `test/session` holds a replay at that point. At first it hung in about one run of three: when its `NOTIFY` chanced on shard 0, the Parse behind it locked the table there, as in PostgreSQL, and the test's own `LOCK` waited for that. The test now has the gateway learn the description beforehand.

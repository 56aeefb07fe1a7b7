# Releasing an advisory lock outlasted its timeout

Found by a model testing faults.

## How it showed

With shard 0 paused for 2 s, `pg_advisory_unlock` took that long under a `statement_timeout` of 200 ms.

## Cause

A session's locks are held by one transaction on shard 0. Interrupting any of its statements would release them all, so a release took no interrupt.

## Fix

A release first asks whether the locks still stand, as each query does. That question goes on alone if the statement is cancelled, and the lock is then still held, as the error implies. Letting the release itself go on alone would have reported a failure for something that then happened.

A shard that hangs between the answer and the release is still waited for, until it fails over.

## Cost

One more round trip to shard 0 for each release.

## Test

"A hung shard" in `test/session/holders_test.go`.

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

One more round trip to shard 0 for each release. On a busy machine a lock and its release took 1.8 to 2.2 ms, against 1.2 to 1.6 in 0.6.0.

## Test

"A hung shard" in `test/session/holders_test.go`.

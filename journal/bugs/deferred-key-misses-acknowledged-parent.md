# A deferred foreign key missed an acknowledged parent

Found by a model testing what transactions see.

## How it showed

At READ COMMITTED a transaction inserted a child, and another then committed its parent with rows on a second shard. The first one's `COMMIT` often failed with 23503.

## Cause

Statements wait for commits that a participant has yet to apply. The checks that run at the commit did not.

## Fix

Before it settles, a branch without a snapshot of its own waits as a read would of all that its writes read or refer to. That covers deferred triggers too.

## Cost

In a schema with deferrable constraints, a commit that comes with statements takes one more exchange with its backend, if earlier ones wrote.

## Test

`TestDeferredKeyWaitsForACommitThatMayBeAcknowledged` in `test/transactions`.

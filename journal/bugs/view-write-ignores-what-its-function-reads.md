# A write through a view ignored what the view's function read

Found by a model testing what transactions see.

## How it showed

A view had `WHERE period = current_period()`. Right after an update of the period, a `DELETE` through it often removed the rows of the period before.

## Cause

Such a write is planned as one to the table, and the view's own calls were in nobody's reach. The statement did not wait for a commit that its shard had yet to apply.

## Fix

The reach and the footprint both take in the view, as a read of it would.

## Cost

An `INSERT` through a view is no longer blind.

## Test

`TestUnseenReadsWaitForACommitThatMayBeAcknowledged` in `test/transactions`.

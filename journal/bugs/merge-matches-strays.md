# A MERGE off the shard key matched a split's strays

Found by a tester, who compared statements on one shard and during a held deletion. No release had it.

## How it showed

During the deletion, `MERGE ... ON t.v = s.v` reported all its rows, and had not inserted some. Their values were those that the other half's rows had had at the split.

## Cause

A step whose rows are dealt by key was taken to use only rows of those keys, and so was not made to skip strays. Such a `MERGE` deals a row without a match to the shard of its new key, and searches the whole table again there. It then updated a stray.

## Fix

Every step of a `MERGE` gets the condition that skips strays, or waits for the deletion.

## Cost

That condition, for a `MERGE` on the shard key too, and only until the deletion is over.

## Test

`TestAMergeOffTheShardKeyMatchesNoStrays`, in `test/split`.

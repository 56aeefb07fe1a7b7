# Racing upserts that set the shard key were refused

Found by a model testing keys across shards.

## How it showed

Concurrent upserts of one row got 0A000 if they assigned its shard key.

## Cause

When the row in conflict had moved away, its old shard rejected the proposed row. The gateway took that for a move that it cannot make.

## Fix

A statement that can move rows is restarted.

## Cost

An upsert that a shard rejects as misplaced for a lasting reason, such as a trigger that changes the moving row again, now ends in 40001 in place of 0A000.

## Test

`TestAnUpsertThatSetsTheShardKeyFollowsAMovedRow` in `test/globalkeys`.

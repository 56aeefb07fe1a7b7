# An update of the shard key within its shard was missed

Found by a model testing what transactions see.

## How it showed

After `UPDATE users SET name = lower(name) WHERE name = 'A'`, on a table to which a foreign key refers, a repeated read of the new key found no row. Without the cache of reads, a transaction that had found no such row could still move its snapshot past the commit.

## Cause

The step that updates such rows in place is routed by their old keys, and claimed only those.

## Fix

A step that sets the shard key claims all keys.

## Cost

Statements on any key of that table and shard wait for such a commit, and their snapshots cannot move past it.

## Test

`TestSnapshotDoesNotPassARowThatGotTheKey` in `test/transactions`. Its first version passed without the fix: the row that was to make the snapshot move had a cascade, so no commit named it.

# A sorted read after a lock hung, holding its locks

Found by a model recording histories, and again by one testing limits.

## How it showed

At `REPEATABLE READ`, after a lock and another's commit on one shard, `SELECT ... ORDER BY` of 500 kB gave no answer. A cursor over it hung at `DECLARE`.

## Cause

One shard answered Behind, and the snapshot moves only once all calls of the wave have ended. Another shard waited for credit. The gateway had several loops that waited for shards, and only `Txn.await` gave credit to awaited calls. The merge waited in `Run.Next`, for the shard that was behind.

## Fix

Draining has moved into `Txn.wait`, through which every loop waits. One Run's rows can now be buffered while another is read, so a failure to keep them is remembered in the Run that lost them.

## Cost

While a read that may move the snapshot waits for one shard, the others' rows go to the buffer, and to disk beyond it. Each wait takes the transaction's mutex once more.

## Test

`TestLargeReadsWhileTheSnapshotMoves` in `test/session`. Before the fix the sorted read and the cursor ran into their timeout.

# A silent retry sent old replies again

Found by a model testing drivers.

## How it showed

After `DISCARD SEQUENCES` in a block, a retried batch was answered `SET`, and every later answer was off by one.

## Cause

Whether the session had drawn a value was not part of a checkpoint. The replay therefore reached no shard where the first attempt had, took a checkpoint, and so forgot the replies that the client had. The id last announced was not restored either, which gave a needless 40001.

## Fix

Both are in the checkpoint. Whatever else a replay does differently, it takes no checkpoint before it has repeated all replies that were sent.

## Cost

None.

## Test

`TestAReplayRestoresTheWholeSession` in `test/session`.

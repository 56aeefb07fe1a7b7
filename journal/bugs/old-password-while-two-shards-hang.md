# An old password worked while two shards hung

Found by a model testing rights.

## How it showed

With the primaries of shards 0 and 1 paused, another gateway took the old password in 18 of 18 rounds, though shard 2 answered.

## Cause

A login waits 250 ms for the catalog. `ReadAny` went through the shards in order, and came to the third after 300 ms.

## Fix

After shard 0's 100 ms, all others are asked whether they serve, and the first that does gets the read. Sending all of them the read itself would have hundreds describe a large catalog whenever that is merely slow.

## Cost

One small call to each shard when shard 0 is slow.

## Test

`TestALoginAsksAnyShardThatAnswers` in `test/session`.

# A read of a sequence overtook the insert before it

Found by a model testing drivers.

## How it showed

`INSERT ...; SELECT last_value FROM its_sequence` gave the previous row's id in about 45 of 50 batches.

## Cause

The read went to shard 0 while the insert went to its own. Only draws were ordered.

## Fix

See [setval-after-error](setval-after-error.md). A statement may look at a sequence if it reaches one, or if it is not proved to use only users' tables.

## Cost

A round trip for such a read.

## Test

`TestAReadOfASequenceFollowsTheInsertBeforeIt` in `test/session`.

# A setval behind a failed statement took effect

Found by a model testing drivers.

## How it showed

In one batch, a `DELETE` failed on shard 1 and the `setval` after it ran on shard 0. Committed ids came again.

## Cause

A batch's statements go to their shards at once, since a rollback undoes those behind an error. It does not undo sequences. A draw waited only for another draw.

## Fix

`overtakes` now ends a batch before any statement that draws, and before one that may look at a sequence after a draw, unless all that it must follow is on its own shard.

## Cost

A round trip for each such statement, and the commit no longer travels with the statements before it.

## Test

`TestASetvalBehindAnErrorDoesNotRun` in `test/session`.

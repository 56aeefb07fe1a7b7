# lastval missed a trigger's draw

Found by a model testing drivers.

## How it showed

After 16 inserts, `lastval()` gave the key in place of a trigger's later draw, and a trigger's `currval` got 0A000.

## Cause

The node drew the key ahead, so no backend knew it, and the gateway took it for the last value.

## Fix

A key is drawn ahead only if the insert runs no user's code and uses no other sequence. Going by the plan's uses of sequences alone did not catch the triggers.

## Cost

Such inserts take the slower, general way.

## Test

`TestSeasonedInsertsKeepTheOrderOfDraws`.

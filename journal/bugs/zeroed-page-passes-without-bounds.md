# A member that had lost its bounds learned its own damage

Found by a model testing what the manual and the journal admit.

## How it showed

With zeros in a table and in `sluice_bounds`, a healthy primary counted 4,774 of 5,000 rows.

## Cause

Bounds that could not be read were learned again from the same disk.

## Fix

In a shard of three that loss is damage. The file gets its name only when it is whole, so no crash leaves an unreadable one. `sluice_extents` records how far it reached, which shows one that is missing or outdated. A shard of one has no better copy, and learns as before.

## Cost

A member that loses only that file takes a new copy.

## Test

`TestLostBoundsAreDamageWhereOthersHaveThem`, and `damage-small-file` in `sluice verify`.

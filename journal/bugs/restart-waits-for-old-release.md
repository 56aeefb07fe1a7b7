# `sluice restart` waited in silence for a cluster of 0.4.0

Found by a model testing the operator's tools.

## How it showed

The manual of 0.4.0 upgrades by `sluice restart`. With the new program that had not returned after 70 s.

## Cause

It first waits until all nodes are healthy, and those of level 6 refuse its links.

## Fix

It says at once that this upgrade does not roll, and what to run.

## Cost

None.

## Test

`TestARollingRestartOfTheLastReleaseIsRefusedAtOnce` in `test/upgrade`.

# A move's brake outlasted its release

Found by a model that read the code, and shown by another.

## How it showed

An update of 80,000 rows began while a move slowed its table's writers. It stayed slowed after the release, for minutes, and the move waited for it.

## Cause

A writer read the delay under its own snapshot. Besides, the gateway forgot the delay before its release had committed, so a second try after a failover sent nothing.

## Fix

A writer obeys only a delay whose row has no `xmax`, which shows under any snapshot that the row has been replaced. A move that has ever braked always sends its release.

A long writer also goes free when the delay doubles. Its changes count only once it commits, and its next transaction has the new delay.

We first kept the delay in a sequence, which no snapshot hides. `test/incremental` then failed, because Sluice treats every sequence as a user's, and so would tools that list them. An expiry beside the delay would have needed a clock and a new column.

## Cost

None.

## Test

`TestAnOlderSnapshotSeesTheBrakesRelease` in `test/twins`, and `TestAReleaseIsSentAgain` in package `twin`.

# A member without its history file never rejoined

Found by a model testing failovers and disks.

## How it showed

Its Fence failed for good, and it took no new copy.

## Cause

The missing file gave a plain error, and no checkup read it.

## Fix

Each Fence and a primary's checkups read the history of their timeline. One that is missing, unreadable or empty is damage. A standby's checkup does not, since the file may be on its way.

## Cost

None.

## Test

`TestMemberWithABadSmallFileCopiesAnew`.

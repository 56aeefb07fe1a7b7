# The way back missed a rebuilt table, and ran some triggers again

**Effect.** After a switch, a migration made a table anew under its old name. That one was not in the publication, and `--back` succeeded without its rows. Apart from that, a trigger with `ENABLE ALWAYS` on the old server fired for replayed rows. Neither was released.

**Fix.** Comparing definitions cannot show what DDL has done to rows, so `--back` now compares the rows before it stops any write. Such triggers are an obstacle. `TestThereIsNoWayBackPastRowsThatTheFeedLacks`, and `TestTheCheckListsEveryObstacleAndChangesNothing`.

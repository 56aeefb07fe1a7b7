# A read that called nextval counted as a row lock

Found by a model testing what transactions see, and a model checking recorded histories.

## How it showed

`SELECT balance, nextval('s') FROM t WHERE id = 1` was left out of what the transaction had seen. The snapshot moved past a change of that row, which tore a read and lost an update. The read also took the row's turn, so updates of it waited for the reader's commit. `pg_notify` did the same.

## Cause

`Statement.Pins` and `Turn` took any statement that names a row and may change something for one that locks that row. A read names its row too, so that commits of other rows do not disturb it.

## Fix

`Access.LocksRow` says so, and both need it. The planner sets it only if the named row's own table is the target or is locked, so a lock in a subquery does not count either.

## Cost

None.

## Test

`TestReadWithAnEffectIsNoLock` in `test/transactions`, and `TestOnlyALockPinsARowOrTakesItsTurn` in `internal/gateway/plan`.

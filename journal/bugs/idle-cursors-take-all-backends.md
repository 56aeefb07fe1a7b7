# 120 idle cursors stopped every other client

Found by a model testing limits.

## How it showed

With 120 sessions each idle in a cursor over 1 MB, reads by key failed with 40001 or 53300.

## Cause

Each cursor kept a backend on every shard, as a read that soon ends, of which there may be 15/16. Idle cursors were fetched ahead only at `READ COMMITTED`, where that frees a snapshot.

## Fix

A read that may pause counts among the long transfers, which get a quarter of the backends. After 100 ms of idleness, cursors at any level are fetched ahead as for a blocked reader, up to 1 GiB each. That stops when half of the spill's room is used, so it never holds up others' transactions.

## Cost

Rows that may never be fetched are read and spilled. Cursors beyond those limits keep their backends, and once they have the quarter, further cursors, portals with a row limit and exports are refused.

## Test

`TestIdleCursorsLeaveBackendsToOthers` in `test/session`.

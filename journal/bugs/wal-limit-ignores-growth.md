# WAL for a stuck member filled the other disks

Found by a model testing failovers and disks.

## How it showed

After the data had grown, WAL that was kept for one standby filled both other members.

## Cause

`max_slot_wal_keep_size` was half of the free space at the last election. Only a primary's limit on temporary files was ever renewed.

## Fix

Every member renews all limits that follow the room every 5 s, from one budget. WAL that it holds counts as room, or the limit would shrink as it was used.

## Cost

A listing of `pg_wal` every 5 s. A stuck member needs a new copy sooner.

## Test

`TestKeptWALFollowsTheFreeSpace`, `TestBudgetFitsItsDisk`.

# One bulk load disconnected every listener

Found by a model testing drivers and the protocol.

## How it showed

A trigger sent the same notification for each of 270,000 rows. PostgreSQL folds those into one. Every listener of the gateway lost its connection, also on other channels.

## Cause

The limit on what one round reads was applied before equal notifications were folded, and to all channels together.

## Fix

The shard's query folds them, and leaves out only a channel that passes the limit by itself. Only its listeners end. If all channels together pass 128 MiB on one shard, the largest are left out.

## Cost

A round can read four times as much as before.

## Test

`TestManyNotificationsEndOnlyTheSessionsThatTheyWaitFor` in `test/sql`.

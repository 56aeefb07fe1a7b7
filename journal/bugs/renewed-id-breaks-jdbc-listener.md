# A renewed id broke a JDBC listener

Found by a model testing drivers.

## How it showed

After an hour without a write, a session in `getNotifications()` got "Unknown Response Type S." and was dead.

## Cause

The gateway renews an unused id after a 24th of the retention, and announced that at once. The protocol allows a ParameterStatus at any time, but PostgreSQL sends one only within an answer, and drivers count on it.

## Fix

The next answer brings the new spelling, for every session. [The old one still finds the outcome](idle-connection-id-expired.md), which most drivers needed anyway, since they read nothing while idle.

## Cost

Drivers that do read, such as node-postgres, now note the old spelling too. If their session was idle for the whole retention, and the gateway dies before the transaction reaches a shard, the lookup says `expired` and not `aborted`.

## Test

`TestARenewedIDComesWithTheNextAnswer` in `test/session`.

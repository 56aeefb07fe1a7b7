# currval in a declared function gave a dummy

Found by a model testing clients and connectors.

## How it showed

A function inserted an order and then its lines with `currval`. On every shard but 0 the lines got other orders' ids.

## Cause

A shard's own copy of a sequence gives dummies. A declared function was refused the built-ins that need shard 0 only if they write, and `currval` does not.

## Fix

It is refused there, and in the policies and checks of spread tables. Keeping the real value on the shard was considered. It would still be outdated whenever the session's last draw was on another one.

## Cost

Such a function must use `RETURNING ... INTO`.

## Test

`test/sql/testdata/far_defaults.sql`.

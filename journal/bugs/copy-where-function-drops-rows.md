# A function in COPY's WHERE silently dropped rows

Found by a model testing clients and connectors.

## How it showed

`COPY payments ... WHERE is_active(payee)` loaded only the rows whose payee was on the payer's shard.

## Cause

Nothing checked which key a function that stays on one key's shard was given there, or in a default.

## Fix

In `WHERE` it must get the row's own shard key, and in a default it is refused.

## Cost

None.

## Test

`TestCopyRunsCodeWhereItsRowsAre` in `test/sql`.

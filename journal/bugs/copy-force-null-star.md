# COPY with FORCE_NULL * stored wrong defaults

Found by a model testing drivers and the protocol.

## How it showed

`DEFAULT ''` was stored as NULL, and with `FORCE_NOT_NULL *` a NULL default as `''`.

## Cause

The gateway adds the defaulted columns to the list, and `*` covered them too.

## Fix

It is replaced by the client's own columns.

## Cost

None.

## Test

`TestCopiedDefaultsKeepTheirValues` in `test/sql`, on PostgreSQL 17 and later.

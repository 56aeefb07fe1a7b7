# COPY with the DEFAULT option numbered rows out of order

Found by a model testing drivers and the protocol.

## How it showed

A serial column that the column list left out did not follow the file.

## Cause

With that option no column was numbered on shard 0, since a marker for the key uses the router's one way to ask for defaults.

## Fix

That holds only if the key has a default and is in the list. Otherwise the column is numbered as without the option.

If the serial column itself, or a key with a default, is in the list, each shard still draws for its own rows.

## Cost

None.

## Test

`TestCopiedDefaultsKeepTheirValues` in `test/sql`, on PostgreSQL 16 and later.

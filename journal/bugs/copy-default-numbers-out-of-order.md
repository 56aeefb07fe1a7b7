# COPY with the DEFAULT option numbered rows out of order

Found by a model testing drivers and the protocol.

## How it showed

A serial column that the column list left out did not follow the file.

## Cause

With that option no column was numbered on shard 0, since a marker for the key uses the router's one way to ask for defaults.

## Fix

That holds only if the key has a default and is in the list. Otherwise the column is numbered as without the option.

If the serial column itself, or a key with a default, is in the list, each shard draws for its own rows. So it does for a role that may not insert into that column, which a model testing schema changes found (`copy-by-column-grant-out-of-order`). There the shards now take turns, as they do for such a role's `INSERT`: a round ends wherever the next row that draws is for another shard. That is refused if an `AFTER` or statement trigger, or a foreign key to the same table, could tell.

Handing each shard its values beforehand would keep the speed. It needs a way into `nextval` that no role can forge, and was not tried.

## Cost

A `COPY` statement and a round trip for each change of shard, so such an import runs at the pace of single inserts. Rows that bring their own values do not wait.

## Test

`TestCopiedDefaultsKeepTheirValues` in `test/sql`, on PostgreSQL 16 and later, and `TestCopyNumbersRowsInOrderWhereShardsDraw`.

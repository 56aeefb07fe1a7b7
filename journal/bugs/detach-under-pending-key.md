# DETACH PARTITION broke a pending foreign key

Found by a model comparing migrations with PostgreSQL.

## How it showed

A plain table referred to a distributed, partitioned one. A partition with referenced rows was detached without an error.

## Cause

Each shard checks its own rows, and only shard 0 has the referring ones.

## Fix

It is refused while the key is pending, as `DELETE` is.

## Cost

It is also refused where no row is referred to. Distribute the referring table first.

## Test

`TestDetachNeedsItsForeignKeysChecked` in `test/schema`.

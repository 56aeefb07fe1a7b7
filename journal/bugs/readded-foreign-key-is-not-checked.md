# A foreign key that was dropped and added again checked no row

Found by a model testing keys across shards.

## How it showed

One `ALTER TABLE` dropped a key and added an unnamed one on the same column. It succeeded despite orphans, and left the key `NOT VALID`.

## Cause

Shards add such a key as `NOT VALID`, and the gateway then checks it. It looked for a name that the table had not had, but PostgreSQL reused the dropped one.

## Fix

The gateway takes the newest key with those columns and that parent. If it finds none, the statement fails.

## Cost

None.

## Test

`crossing_readded.sql` in `test/sql`.

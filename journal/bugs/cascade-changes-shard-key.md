# A cascade changed shard keys in place

Found by a model comparing migrations with PostgreSQL.

## How it showed

A shard key referred, `ON UPDATE CASCADE`, to a reference table's column that a trigger kept. An `UPDATE` of that column's source left the rows on their old shards, where lookups missed them.

## Cause

Such updates were refused by the columns in `SET`. A trigger or a generated column changes one that is not there.

## Fix

A table gets the hidden trigger that checks each row's shard wherever an `ON UPDATE` action reaches its key. That leaves out only a cascade from another shard key, which has its own check. An upgrade adds the trigger.

## Cost

Each written row of such a table is hashed once more. The update is refused, not carried out, as the manual says of these actions.

## Test

`TestNoCascadeMovesAKeyOffItsShard` in `test/schema`.

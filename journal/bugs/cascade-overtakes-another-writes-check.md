# One write's cascade took a child from another's check

Found by a model running the generated webs of writes on new seeds.

## How it showed

`WITH emptied AS (DELETE FROM baskets ...) DELETE FROM goods ...` succeeded, although a line of that basket referred to those goods across shards. PostgreSQL runs the main query first, so it checks that key before the basket's cascade, and gives 23503.

## Cause

A shard runs its own cascades before the gateway checks anything. It [notes the children](cascade-overtakes-check.md) only where one deletion can reach both keys, and here two writes do.

## Fix

The statement is refused if PostgreSQL would come to the check first (`Catalog.CheckWritesInTurn`). The other order works, and so does an update that leaves the key alone. Noting every child that has both kinds of key would double the time of ordinary cascades.

## Cost

A walk of the keys when a statement of several writes is planned.

## Test

`checks_in_turn.sql` in `test/sql`.

# A write took a unique value that only a later one freed

Found by a model running the generated webs of writes on new seeds.

## How it showed

`WITH new AS (INSERT ... RETURNING id) DELETE FROM t WHERE id = ANY (ARRAY(TABLE new))` replaced a row under a global key, if the two rows were on different shards. PostgreSQL gives 23505, since the insertion comes first. No duplicate was stored.

## Cause

The notes of all the statement's writes were dealt with together, and those that free a value go first.

## Fix

Before a write that may free values in a table which an earlier one has written, the gateway makes the entries so far. An upsert did so already.

## Cost

Two or three round trips, for such statements alone.

## Test

`values_in_turn.sql` in `test/sql`.

## What is left

The rows of one `MERGE` have no such order, since the gateway does not know in which one PostgreSQL's join would give them. That is the known issue `value-is-taken-before-it-is-freed`. Refusing would take every `MERGE` that both inserts and updates or deletes under a global key, to spare an error that PostgreSQL gives for only some plans.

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

A main `INSERT` that uses nothing of its `WITH` runs after it in plain steps, where PostgreSQL runs it first. Planning it as one write would give the error, but would bring that plan's refusals to `WITH old AS (DELETE ...) INSERT ...`, which is a common way to replace rows under other keys. A statement that also moves rows to other shards keeps its notes until the end: the first form of this fix refused one.

The rows of one `MERGE` have no such order, since the gateway does not know in which one PostgreSQL's join would give them. Refusing would take every `MERGE` that both inserts and updates or deletes under a global key, to spare an error that PostgreSQL gives for only some plans.

These are the known issue `value-is-taken-before-it-is-freed`.

# A statement meant for a temporary table changed a real one

Found by a model testing drivers.

## How it showed

After `SET search_path` had brought a distributed table of the same name into view, `DELETE` removed its rows on all shards but 0, and an `INSERT` was stored in part. After the temporary table's transaction, `DELETE` emptied the real table.

## Cause

Names were compared only when a temporary table was made. The catalog resolved them without temporary tables, while shard 0 looks at those first. A lapsed table was noticed only if nothing else had its name.

## Fix

The catalog resolves a live temporary table first, which gives PostgreSQL's answer. Before each statement, `checkNames` refuses the rest:

- a lapsed table's name that now finds another table;
- code that may use such a name, since it runs on shards without the temporary table;
- a path that puts `pg_temp` behind a schema with that name.

## Cost

A plan lists the tables that it names without a schema. The test for code goes by names, so it can refuse a function that would have been right.

## Test

`TestATemporaryTableComesBeforeOthersOfItsName` and `TestALapsedTemporaryTableStandsForNoOther` in `test/session`.

# A key's function ran under another search path for existing rows

Found by a model that tested writes across shards.

## How it showed

A partial unique index called a function that compares a `citext`. The rows that the table had when it was distributed got no entries, and 10 of 12 duplicates were stored.

## Cause

Sluice computed those entries under the path `pg_catalog`, which the key's printed expression needs. The function's body inherited it, and its `=` became that of `text`. `CREATE UNIQUE INDEX`, with `CONCURRENTLY` too, and moves did the same.

## Fix

The statement is parsed under `pg_catalog`, and planned and run under the writers' path. See [Indexes and paths](../index-copies.md).

## Cost

One function call for each such statement. Writes are as they were.

## Test

`TestAKeysFunctionRunsUnderItsWritersPath` in `test/twins`.

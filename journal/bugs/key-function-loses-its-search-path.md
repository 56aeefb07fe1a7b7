# A key's function ran under another search path for existing rows

Found by a model that tested writes across shards.

## How it showed

A partial unique index called a function that compares a `citext`. The rows that the table had when it was distributed got no entries, and 10 of 12 duplicates were stored.

## Cause

Sluice computed those entries under the path `pg_catalog`, which the key's printed expression needs. The function's body inherited it, and its `=` became that of `text`. `CREATE UNIQUE INDEX`, with `CONCURRENTLY` too, and moves did the same.

## Fix

The statement is parsed under `pg_catalog`, and planned and run under the writers' path. See [Indexes and paths](../index-copies.md).

## Siblings

- A row that changed shards was deleted under `pg_catalog`, and stored under the path of the owner's sessions. Its old entry stayed, so the update got a false 23505. Both now have the second path.
- A printed default or `RETURN` body lost the operator of a simple `CASE` on `citext`, and compared as `text` if the session's path lacked that schema. Views were refused for this already, and these two now are too.

## Cost

One function call for each such statement. Writes are as they were.

## Test

`TestAKeysFunctionRunsUnderItsWritersPath` and `TestPrintedCodeKeepsItsOperators` in `test/twins`.

# Statements of several steps: snapshots, locks and the clock

*A hold now covers only the statement's tables and keys, and a step may wait for a lock: see [shard-core](shard-core.md#native-snapshots). Sorted locks are in [exact-rewrites](exact-rewrites.md#waits).*

Only the chosen designs were built. The others were reasoned about.

## One snapshot at READ COMMITTED

A branch at READ COMMITTED takes a new snapshot for each step, and cannot import one. So a statement of several steps was refused if it wrote, or read what its transaction had written. That was nearly all that the generator saw refused, and it is the level that Django uses.

| Option | Verdict |
| --- | --- |
| Let the write see a later snapshot than its subqueries | Wrong. `DELETE FROM orders WHERE customer NOT IN (SELECT ...)` deletes the order of a customer added in between. |
| Open every step as a portal under one hold | A step's arguments are earlier steps' rows, and a write takes its snapshot only at Execute. |
| Run, then check that nothing was committed meanwhile | Under load something always was. |
| Keep the hold until the shard's last step has begun | Chosen. |

Only shards that need their branch are held; the others import the hold's timestamp. The cost falls on other transactions, so it is bounded twice. A hold lapses after a second. And a step that waits for a lock while a hold is in force fails at once, since the lock's holder is probably waiting to commit. Knowing which *tables* a transaction has written would let most reads do without a hold; that is not built.

## Moved rows

A key update is a DELETE and an INSERT, and PostgreSQL passes over a deleted row without a word. Its mark for a row that left a partition cannot be set from SQL, and a table lock would stop all writers. So the node restarts the statements that were running on that table and those keys when the move's commit was released.

That alone would have made ORMs unusable, because they set every column, and so "moved" each row that they saved. When the new key is a constant or parameter, rows that have it already are now updated in place.

## FOR UPDATE with LIMIT

Each shard used to lock its own first n rows. Rolling the surplus back to a savepoint still hides it from other workers for a moment. Giving each shard a quota from a first look breaks the order once rows are skipped. So candidates are listed without locks and locked by `ctid`, in order, until there are enough. At READ COMMITTED an updated row has a new `ctid`, and the list is made again. A join's rows have no such name, so there the old plan runs and refuses if it locked too many.

## Cursors that lock

A cursor read ahead, and so locked rows that its client never fetched. A query that locks is now a cursor of PostgreSQL's own on each shard, and the shards are read one after another. That costs a round trip for each portion and one to close. A query with a small constant LIMIT, or on a unique key, runs as before. Merging would lock one row too many on each shard, so an ordered query across shards is refused if rows are left after its first portion.

## Temporary tables

Keeping one for a session would pin a backend, and lose the rows in a failover. Faking it with an ordinary table would take the schema's lock and void every cached plan. Within one transaction PostgreSQL's own will do, provided that shard 0 decides the commit, since such a branch cannot be prepared. That covers staging tables for bulk upserts.

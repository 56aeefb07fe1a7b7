# Calls gave other answers for modifiers, settings, order and locks

`test/sql/testdata/calling_answers.sql` and `test/sql/calls_test.go` have these.

| Effect | Cause | Now |
| --- | --- | --- |
| A record's field did not round what it was given, and text was compared by its bytes. | Variables travel as a row's text, and answers as constants. Both had only their types. | Both get PostgreSQL's own modifier and collation. |
| A query saw what its own function had written. | A statement's later step is a new command to its shard. | [That table is read first](query-sees-its-functions-writes.md). |
| A loop or cursor ran a writing function for rows that were never fetched. | A call runs to its end. | [The function waits for its row](left-loop-deletes-all.md), if the code could tell (`catalog/paced.go`). |
| A function that a `DO` block called wrote without the block's settings. | A call carries the settings that some stored function changes. A block is not stored. | The block lists its own in a setting, which calls read and carry on. |
| `SELECT ... INTO ... FOR UPDATE SKIP LOCKED` left a second worker no row. | The first had locked them all. | The call has `LIMIT 1`. |
| Deferred triggers wrote an outbox in another order than their statements had run. | They fired shard after shard. | They take turns by the batch in which their rows were written. |

The second also showed without calls, for a function that writes a plain table or stays with its key. So it is older than they are.

## Finding a modifier

The first fix worked it out in the gateway, from the select list. That served plain columns, and missed subqueries, casts, `COALESCE` and unions. The protocol's Describe has it, but not from a backend that waits inside PL/pgSQL, and only that backend sees the transaction's own DDL. A temporary view would write to the catalog.

SQL shows an expression's modifier in one place: the detail of the error for a record that does not fit. `sluice.declaration` provokes that error, which is safe to read since `lc_messages` is fixed. The gateway asks once for each statement and keeps the answer.

A variable's collation must stay implicit, so that `COLLATE` in the statement still wins. `(SELECT $1 COLLATE x)` does that.

## Refusing narrowly

The first refusal went by the text: a function in `WITH` that may write what the statement reads. It missed subqueries, and refused every function with `EXECUTE`. Now the gateway collects the tables that calls have in fact been run for.

## The order of deferred triggers

A deferred trigger cannot tell when it was queued.

| Way | Verdict |
| --- | --- |
| The row's `cmin` | A later update of the row replaces it with a combined id. |
| A hidden twin of each trigger, which counts events | It would be pending where the user's `WHEN` is false, and so stop `TRUNCATE` and `ALTER TABLE`. |
| A table of stamps | It must be emptied before the commit, also for rows whose triggers never fire. |
| The cue trigger appends each row's place and batch to a setting | Chosen. That rolls back with savepoints, and ends with the transaction. Each row copies it, so it stops growing at 32 KiB. |

# A plain EXPLAIN committed a write, and its id read as aborted

Found by a model reading the planner, and reproduced by the model that fixed it.

## How it showed

A `STABLE` function calls a volatile one that inserts. PostgreSQL calls the first to estimate a condition, so `EXPLAIN` alone inserts and commits. Sluice kept the row too, but the statement had used no id, and the lookup of the id that the session had shown said `aborted`.

## Cause

Only `EXPLAIN ANALYZE` was taken to write.

## Fix

The catalog notes functions that are not volatile and yet store something, and their callers. An `EXPLAIN` that reaches one is a writing statement. Any other still uses up no id.

A second guess was wrong: that a batch of `EXPLAIN INSERT` would have its serial keys drawn ahead, as a batch of inserts does. The session runs each `EXPLAIN` alone.

## Cost

None.

## Test

`TestExplainThatWritesHasAnOutcome` in `test/transactions`.

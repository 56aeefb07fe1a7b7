# A view over a closed schema was refused for its readers

Found by a model testing the planner's fixes. Two of them caused it: those for [whole rows](gathered-row-loses-its-type.md) and for [domains](gathered-values-recheck-domains.md). No release had it.

## How it showed

A role had a view, and no `USAGE` on the schema of its tables. If the view used whole rows, as `jsonb_object_agg(k, o)` does, reading it gave 0A000. So did `INSERT ... SELECT` of a domain from such a schema.

## Cause

Both fixes name a type in a step. That takes `USAGE` on its schema, which PostgreSQL does not ask for to pass a value on.

## Fix

The planner first asks whether the caller may name the type (`plan/usage.go`), and otherwise does without. A program keeps the answers that it was made for, and serves only a caller who gets the same.

Without its cast a row is anonymous. A statement that might tell is refused: one with column aliases for the table, `pg_typeof`, `json_populate_record` and its kin, a user's cast of the row, or a user's function that takes any type. A domain that cannot be named [is checked again](closed-domain-is-checked-again.md).

The program for callers who lack borrowed rights would not do. It serves every role, and those with `USAGE` would have lost the types too.

## Cost

One more request to a shard for each such schema at each run, unless the statement itself names a table or view in it. The refusal goes by the whole statement, so it also meets a polymorphic function that never sees the row.

## Test

`closed_types_test.go` in `test/schema`.

# A view over a closed schema was refused for its readers

Found by a model testing the planner's fixes. Two of them caused it: those for [whole rows](gathered-row-loses-its-type.md) and for [domains](gathered-values-recheck-domains.md). No release had it.

## How it showed

A role had a view, and no `USAGE` on the schema of its tables. If the view used whole rows, as `jsonb_object_agg(k, o)` does, reading it gave 0A000. So did `INSERT ... SELECT` of a domain from such a schema.

## Cause

Both fixes name a type in a step. That takes `USAGE` on its schema, which PostgreSQL does not ask for to pass a value on.

## Fix

Steps [get such a type from a parameter](closed-domain-is-checked-again.md), and do not name it. That entry has the cost.

## What lost

At first the planner asked at each run whether the caller might name the type, and otherwise did without. A row was then anonymous, a statement that might tell was refused, and a domain was checked again.

The program for callers who lack borrowed rights would not do either. It serves every role, and those with `USAGE` would have lost the types too.

## Test

`closed_types_test.go` in `test/schema`.

# Gathered values were checked against their domains again

Found by a model looking for siblings of [the same fault in cursors](cursor-rechecks-domains.md).

## How it showed

A query across shards gathered an array, range or composite value that holds a domain, as `count(DISTINCT ...)` does. The domain's check then ran, as the role that reads. PostgreSQL runs none. A stored value that breaks a `NOT VALID` check failed the query with 23514, and the check's function got the reader's rights.

So it was for a plain value of a domain under `array_agg`, in `CREATE TABLE AS`, in `INSERT ... SELECT`, and in a row that moved.

## Cause

Gathered rows go to a shard as text, and PostgreSQL checks a domain whenever it reads one.

## Fix

The catalog marks a domain whose check could show: it calls a user's function, is not immutable, or is `NOT VALID`. For a type that holds one, the planner writes an expression that reads the plain parts and puts them together (`plan/domains.go`). `sluice.relabel` gives a part its domain without a check. It needs the node's token, or anybody could break any domain. Other types travel as before.

## What lost

- **A switch in each stored check.** PostgreSQL folds an immutable call when it loads the check, so the function would still run as the reader.
- **Reading the value as the domain's owner.** That leaves the 23514, and a row can hold the domains of two owners.
- **A `SECURITY DEFINER` wrapper that checks the token.** Any check that PostgreSQL did run in it would run as the superuser. The token is checked by a domain instead, once for each step.

This entry used to say that every way to build such a value checks it. That holds only for the making of the domain's own value: rows, arrays and ranges take parts of the right type as they are.

## Cost

Only for those domains. Their values are parsed by regular expressions. A reader without `USAGE` on their types' schemas [took another fix](closed-domain-is-checked-again.md). A step that has the token gives errors and notices without their context, and refuses `EXPLAIN ANALYZE` and a cursor that locks rows, since a plan shows its parameters.

## Test

`domains.sql` in `test/sql` compares with PostgreSQL. `gathered_domains_test.go` in `test/schema` has the rights.

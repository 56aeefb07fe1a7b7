# Statements on reference tables that ran on 388c4e5 were refused

Found by a model comparing the two releases.

## How it showed

Three got 0A000, and the changelog named none: `UPDATE ... FROM` under row security or column grants, a trigger that reads with `LIMIT` and no order, and `FOR UPDATE` through a view of a table to which a distributed one refers.

## Cause

`UPDATE ... FROM` picks its rows once and then writes them by primary key. It asked for the right to read the whole table, and gave up wherever row security was on, also for the owner.

The other two were refused on purpose. Copies have their own order of rows, and a lock through a view is taken on shard 0 alone, where it keeps out no other shard's children.

## Fix

The update asks only for the primary key's columns, and for whether policies apply to this role.

The trigger is allowed, now that [every write whose code reads a table is compared](uncompared-writes-split-reference-copies.md). It is refused only when the copies do come out different. A function like it that a statement calls is still evaluated once.

A query that reads only reference tables, and locks them through a view or subquery, now runs whole on every shard, shard 0 first. Bringing the rows' keys out of the view was the other way, but a view need not show them, and its user need not be allowed to read them.

## Cost

A role to which policies apply is still refused. So is such a lock if the copies could choose different rows, as with `SKIP LOCKED` or a `LIMIT` without a unique key, or if the query also uses other kinds of table.

## Test

`TestUpdateFromOnAReferenceTableTakesNoFurtherRights` and `TestReferenceStatementsThatRanOnTheFirstRelease` in `test/sql`, and `TestCopiesAreComparedAfterALimitWithoutAnOrder` in `test/transactions`.

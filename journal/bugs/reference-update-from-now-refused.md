# Statements on reference tables that ran on 388c4e5 were refused

Found by a model comparing the two releases.

## How it showed

Three got 0A000, and the changelog named none: `UPDATE ... FROM` under row security or column grants, a trigger that reads with `LIMIT` and no order, and `FOR UPDATE` through a view of a table to which a distributed one refers.

## Cause

`UPDATE ... FROM` picks its rows once and then writes them by primary key. It asked for the right to read the whole table, and gave up wherever row security was on, also for the owner.

The other two were refused on purpose. Copies have their own order of rows, and a lock through a view is taken on shard 0 alone, where it keeps out no other shard's children.

## Fix

The update asks only for the primary key's columns, and for whether policies apply to this role.

**Open:** `reference-trigger-limit-refused` and `reference-view-lock-refused`. The changelog now lists them. The trigger could be allowed wherever [the copies are compared](do-nothing-splits-reference-copies.md), but some writes are not. The lock needs the rows' keys brought out of the view. Neither was tried.

## Cost

A role to which policies apply is still refused.

## Test

`TestUpdateFromOnAReferenceTableTakesNoFurtherRights` in `test/sql`. `TestReferenceStatementsThatRanOnTheFirstRelease` shows the two that are open.

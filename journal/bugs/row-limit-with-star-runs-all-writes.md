# A row limit ran all the writes of a query with a star

Found by a model testing the fixes to portals.

## How it showed

A driver fetched one row of `SELECT *, claim(id) FROM jobs ORDER BY 2`. All hundred jobs were claimed, where PostgreSQL claims one.

## Cause

A function that is a sort key runs for all rows before the first is returned, so such a query needs no cursor. The planner took `ORDER BY 2` for the second item of the list, and a star stands for several columns.

## Fix

A number counts only for the items before a star. For the others PostgreSQL's own cursor decides.

## Cost

None.

## Test

`TestARowLimitOnAQuerySortedByAColumnOfItsStar` in `test/session`.

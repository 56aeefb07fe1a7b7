# ORDER BY ... FOR UPDATE ran into the limit on gathered rows

Found by a model testing limits.

## How it showed

Locking 80 MB of rows in order failed with 54000. At READ COMMITTED so did 20,000 small rows, while another client updated them.

## Cause

The gateway kept every locked row until it had them all. It also listed the rows again after each one that had changed, and went on counting the earlier lists.

## Fix

Without a `LIMIT` it takes the locks first and then runs the query, whose rows stream, as it did for joins. A list is released when the next is made.

## Cost

The rows are read twice. The list of their addresses and sort keys must still fit the limit.

## Test

`TestOrderedLocksOfMoreThanCanBeGathered` and `TestOrderedLocksForgetEarlierLists` in `test/sql`.

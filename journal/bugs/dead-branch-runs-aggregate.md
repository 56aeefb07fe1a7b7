# An aggregate is computed in a branch that is never taken

The documents listed it as a difference, without a test. It is open. The statement fails, and changes nothing.

## How it shows

Across shards, `SELECT CASE WHEN false THEN sum(k / n) ELSE 0 END FROM t` gives 22012 if some `n` is zero. PostgreSQL gives 0.

## Cause

PostgreSQL computes every aggregate that is in the plan, whichever branch it is in, but it drops a branch that constants rule out while it plans. Here the shards get the aggregates without the `CASE` around them.

## What was weighed

Neither was built.

- **Gathering the rows of such a query** is exact. But reports such as `CASE WHEN $1 THEN sum(x) ELSE avg(x) END`, which are right today, would then meet the gather limit.
- **Giving each aggregate its branch's condition as a `FILTER`** would serve `CASE`, but not `DISTINCT` aggregates, nor `COALESCE`, `AND` and `OR`, which PostgreSQL folds too.

With a parameter in the condition, PostgreSQL itself raises the error once it uses a generic plan.

## Test

`TestAnAggregateInABranchThatIsNeverTaken` in `test/sql`, marked as a known bug.

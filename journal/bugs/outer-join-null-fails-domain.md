# An outer join's NULL fails its NOT NULL domain when it is stored

Noted by a model testing migrations. It is open. The statement fails and changes nothing.

## How it shows

`CREATE TABLE AS`, `CREATE MATERIALIZED VIEW` or `INSERT ... SELECT` takes a column of a `NOT NULL` domain from the outer side of a join of distributed tables. A row without a match gives 23502. PostgreSQL stores the NULL, since the value has that type already.

## Cause

The rows reach shard 0 as text, and PostgreSQL checks a domain whenever it reads one. [Values are put together without a check](gathered-values-recheck-domains.md) only for domains whose check could show on a stored value.

## What was weighed

Marking every domain that rejects NULL in the same way should mend it, and was not tried. All statements that gather such a domain would bear that way's costs, among them a refusal of `EXPLAIN ANALYZE`. The planner should rather choose it only below an outer join.

## Test

`TestAnOuterJoinsNullIsStoredInItsDomain` in `test/schema`, marked as a known bug.

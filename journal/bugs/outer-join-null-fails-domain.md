# An outer join's NULL failed its NOT NULL domain when it was stored

Noted by a model testing migrations.

## How it showed

`CREATE TABLE AS`, `CREATE MATERIALIZED VIEW` or `INSERT ... SELECT` took a column of a `NOT NULL` domain from the outer side of a join of distributed tables. A row without a match gave 23502. PostgreSQL stores the NULL, since the value has that type already.

## Cause

A gathered value had the domain's base type, so storing it converted it, with the check.

## Fix

In a statement that stores into a domain, gathered values get their domains back, as they already did where a function could tell. A NULL gets it from a subquery without rows, which checks nothing. That also serves such a NULL when its row moves later.

The wrong guess was that this needs the [unchecked way](gathered-values-recheck-domains.md) with its token, and so should be kept to outer joins. Only the NULL must escape the check.

Asking for the domains failed for a column of type `void`, which has no array. It now passes over those.

## Cost

One more description for each step when such a statement is planned, and a subquery for each such value.

## Test

`domains.sql` in `test/sql`.

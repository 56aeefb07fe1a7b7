# Gathered values are checked against their domains again

Found by a model looking for siblings of [the same fault in cursors](cursor-rechecks-domains.md). It is open.

## How it shows

A query across shards gathers an array, range or composite value that holds a domain, as `count(DISTINCT ...)` does. The domain's check then runs, as the role that reads. PostgreSQL runs none. A stored value that breaks a `NOT VALID` check fails the query with 23514, and the check's function gets the reader's rights.

## Cause

Gathered rows go to a shard as text, and PostgreSQL checks a domain whenever it reads one.

## What was weighed

Taking the values apart serves a cursor, since the gateway puts them together. Here a shard must, and every way to build such a value checks it. Wrapping each stored check in a condition that only a node can switch off would work, but changes how all domains are stored. Neither was built.

## Test

`TestGatheredValuesThatHoldADomain` in `test/schema`, marked as a known bug.

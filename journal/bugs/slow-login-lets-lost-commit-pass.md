# A doubtful page of the commit log passed when a login was slow

Found by a model testing what the manual and the journal admit.

## How it showed

A count of 0 was stored for 2,000 confirmed rows.

## Cause

A page may lack the entry of a transaction that is just committing. The guard asks PostgreSQL which those are, and let the page pass if it had no answer in 2 s.

## Fix

Without an answer the read goes on waiting. After 20 s the guard restarts PostgreSQL, which is no damage.

## Cost

If the login itself needs that page, the shard has a failover after 20 s. No test has met that.

## Test

`TestDoubtfulPageWaitsForAnAnswer`.

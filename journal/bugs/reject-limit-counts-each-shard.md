# COPY's REJECT_LIMIT counted for each shard

The manual admitted it, and a model reproduced it on PostgreSQL 18.

## How it showed

A `COPY` with `REJECT_LIMIT 29` committed after skipping 30 rows.

## Cause

Each shard runs a `COPY` of its own, and counts only its own bad rows.

## Fix

The gateway compares the rows that it has sent with those that the shards have stored, and fails the statement if more than the limit are missing.

That cannot tell a bad row from one that `WHERE` or a trigger has dropped, so with those it adds up the counts in the shards' notices. `LOG_VERBOSITY silent` and `client_min_messages` turn those off, and the statement then gets 0A000 if too many rows are missing.

## Cost

The error comes at the end of the input, and names no line.

## Test

`TestARejectLimitIsForAllShardsTogether` in `test/session`, on PostgreSQL 18.

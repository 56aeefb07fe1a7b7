# Checks that code set off missed an acknowledged commit

Found by a model, through the [audit of claims](../audited-claims.md): a function with `SET CONSTRAINTS ALL IMMEDIATE` searched a table that it had not claimed to read.

## How it showed

A transaction inserts a child under a deferred foreign key. Another commits the parent across shards, and is acknowledged while the parent's shard is still prepared. The first then calls a function that reads any table and runs `SET CONSTRAINTS`. It got 23503. A deferred trigger that was fired in this way read the old rows, with no error.

## Cause

The checks belong to earlier statements, so the function's claim does not name what they read. The client's own `SET CONSTRAINTS` claims every table, and so did a function that used no table at all, but no other code. `DO` did not even say that it may set checks off.

## Fix

The shard knows what the branch's deferred checks may read, since a commit waits for just that. A statement that may set them off now waits for the same. The planner says so in one place, for every kind of statement.

Adding all deferrable triggers to such a statement's reach was the other way. That would have made it wait for more, and be refused wherever any of those triggers calls the gateway.

## Cost

None for other statements. These wait for pending commits on what their transaction's earlier writes read or refer to.

## Test

`TestChecksThatCodeSetsOffWaitForACommitThatMayBeAcknowledged` in `test/transactions`.

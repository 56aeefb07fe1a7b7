# A FOR UPDATE cursor returned rows newer than the snapshot

Found by a model testing what transactions see.

## How it showed

A transaction began with an advisory lock and declared a cursor `FOR UPDATE`. A transfer committed between two fetches, and the second showed half of it.

## Cause

Such a branch runs at PostgreSQL's READ COMMITTED, which follows a locked row to its latest version. The shard's check for that skips blind statements, and every `FETCH` was blind.

## Fix

A `FETCH` has its query's claim. A separate flag for it was proposed, but would have kept the same check, of the same tables and keys.

## Cost

On such a branch a `FETCH` gets 40001 after any commit on the cursor's tables and keys, also of a row that it does not come to.

## Test

`TestLockingCursorKeepsToTheSnapshot` in `test/transactions`.

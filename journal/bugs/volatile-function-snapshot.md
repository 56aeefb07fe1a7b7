# A volatile function that only read never saw later commits

Found by a model reproducing what the journal had admitted.

## How it showed

At READ COMMITTED a function that polled a row never saw it change. PostgreSQL gives each of its queries a new snapshot.

## Cause

A statement that only reads imports one snapshot, and so runs at REPEATABLE READ on its shard.

## Fix

The catalog notes volatile functions that use rows, and their callers. At READ COMMITTED such a read is sent as a write is. It runs on the transaction's own branch, behind a gate that lets commits through in order.

## Cost

Functions are volatile unless declared otherwise, so many such reads now keep a backend until their transaction ends. A cursor, a portal that is read in portions and a query of several steps still keep one snapshot (`volatile-function-in-cursor`). That is the statement's snapshot, which is what Sluice promises, but PostgreSQL shows more. A cursor would need a fetch for each portion, behind a gate each time, and that was not tried.

## Test

`TestAVolatileFunctionSeesLaterCommitsOnlyAtReadCommitted` in `test/transactions`. `TestAVolatileFunctionInACursorAtReadCommitted` shows what is open.

# A volatile function that only read never saw later commits

Found by a model reproducing what the journal had admitted.

## How it showed

At READ COMMITTED a function that polled a row never saw it change. PostgreSQL gives each of its queries a new snapshot.

## Cause

A statement that only reads imports one snapshot, and so runs at REPEATABLE READ on its shard.

## Fix

The catalog notes volatile functions that use rows, and their callers. At READ COMMITTED such a read is sent as a write is. It runs on the transaction's own branch, behind a gate that lets commits through in order.

In a query of several steps, so is the one step that reads, if there is only one.

## In a cursor

A cursor read ahead on its imported snapshot, so at either level its functions also missed what the transaction itself wrote between two fetches. Such a query now gets a cursor of PostgreSQL's own on each shard, as one that locks rows has, and each `FETCH` is sent as a statement.

A merge of sorted cursors would have to compute one row on each shard ahead of time. So a second cursor there has the sort keys alone. It is read ahead, and tells how many rows to fetch from each shard. The rows are checked against it. `SCROLL` cursors that step back over unused rows would have been less code, but PostgreSQL may keep their results.

These cursors outlive statements, which the ones that lock rows had not been made to. They now follow later settings, go on after DDL that leaves every function's reach alone, and are closed on their shards.

## Cost

Functions are volatile unless declared otherwise, so many such reads now keep a backend until their transaction ends. Such a cursor takes a round trip for each `FETCH`, and a sorted one sorts twice. It gets 40001 after a split, or DDL that changes what any function may do. Declaring the function `STABLE` avoids all that.

## Still open

`volatile-function-after-gathering`: the function sees the statement's snapshot, which is what Sluice promises, but PostgreSQL shows more.

- At READ COMMITTED, a query that reads in several steps. A branch shares an earlier step's snapshot only by holding back commits. Every report with such a function would then stall its tables' writers for up to a second, and restart if it took longer.
- A cursor across shards whose function runs before its rows are combined: under an aggregate, `DISTINCT` or a gathered sort, or in the condition or keys of a sorted query. It runs at `DECLARE`, and in PostgreSQL at the first `FETCH` or later. The same goes for a portal that is bound before a savepoint and first run after it.

## Test

`TestAVolatileFunctionSeesLaterCommitsOnlyAtReadCommitted` in `test/transactions`. `fetching_test.go` there has the cursors. `TestAVolatileFunctionInAnAggregateSeesLaterCommits` also shows what is open.

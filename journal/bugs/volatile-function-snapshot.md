# A volatile function that only read never saw later commits

Found by a model reproducing what the journal had admitted.

## How it showed

At READ COMMITTED a function that polled a row never saw it change. PostgreSQL gives each of its queries a new snapshot.

## Cause

A statement that only reads imports one snapshot, and so runs at REPEATABLE READ on its shard.

## Fix

The catalog notes volatile functions that use rows, and their callers. At READ COMMITTED such a read is sent as a write is. It runs on the transaction's own branch, behind a gate that lets commits through in order.

In a query of several steps, so is the one step that reads, if there is only one. If there are more, so is a step whose code may call `pg_sleep`. Only code that waits can tell a snapshot that stands still from a query that was very quick, and that is how code waits.

## Cost

Functions are volatile unless declared otherwise, so many such reads now keep a backend until their transaction ends. Declaring the function `STABLE` avoids that. Before a step that sleeps, commits on what it reads are held back, for up to a second.

## Still open

In both cases the function sees the statement's snapshot, which is what Sluice promises, but PostgreSQL shows more.

- `volatile-function-after-gathering`: at READ COMMITTED, a query that reads in several steps, whose function waits in a busy loop. A branch shares an earlier step's snapshot only by holding back commits. That was tried for every volatile function that reads, and the busy loop then saw the commit. But a report whose first step took 2 s, with a function that only looked up a row, failed with 40001 where it had been right, and a writer beside it took 1,029 ms in place of 18. So it was taken out again. Doing so only for functions with a loop would do the same to those that walk a hierarchy.
  A full fix needs a step whose own scans use an earlier snapshot while its functions take new ones. Unmodified PostgreSQL has no such mode: it imports a snapshot only at `REPEATABLE READ` and above, where functions keep it too.
- A cursor, or a portal with a row limit, reads ahead on its imported snapshot. At either level its functions also missed what the transaction itself writes between two fetches. A cursor of PostgreSQL's own on each shard mended that, but [made five worse bugs](cursor-mixes-settings.md) and was undone. Two smaller ways were weighed. Keeping that to `DECLARE` on one shard would bring back two of the five. So a `FETCH` is [refused](cursor-gives-outdated-rows.md) once the transaction has written what the function may read.

## Test

`TestAVolatileFunctionSeesLaterCommitsOnlyAtReadCommitted` in `test/transactions`. `TestAVolatileFunctionInAnAggregateSeesLaterCommits` and `TestAVolatileFunctionInACursor` show what is open.

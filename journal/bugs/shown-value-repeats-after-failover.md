# A value of nextval that another transaction had committed came again after a failover

A model testing sequences noted that it might, and the test below showed it at the first try.

## How it showed

One transaction runs `SELECT nextval(...)`, and stays open or rolls back. Another stores that value on a shard other than 0, and commits. Shard 0's primary dies, and its successor gives the value again. ORMs that draw one value for a block of ids work this way.

## Cause

A draw on shard 0 became durable only with its own transaction's commit. PostgreSQL promises no more, and at first I took this for the same. But one server has one WAL, so there the second commit saves the draw too.

## Fix

The answer to a statement that draws and writes no table waits until all that shard 0 has logged is on two disks. A value that `INSERT ... RETURNING` shows still counts only once its transaction commits, as does one from a function that writes, or from a result too large for the buffer. Waiting there would add a flush to each insert of a `serial`.

A later tester read that an error skips that wait, since the backend that would tell the WAL's position has failed. Its script, with the error in a later statement, repeated no value, and for a while the manual only allowed for it. An error in a later row of the same statement did repeat one, every time. The node now takes the position on a connection of its own, or with the rollback if that follows at once.

## Cost

`SELECT nextval` inside a transaction block waits for a flush and a standby, unless nothing has been logged since the last one. So does the error of a request that has such a statement.

## Test

`TestAValueThatAnotherTransactionHasCommittedSurvivesAFailover` in `test/schema`.

# A parallel worker that died at once was blamed on nobody

Found by a model testing what the manual and the journal admit.

## How it showed

One query crashed primaries 5 and 13 times, where 2 are promised.

## Cause

The node learns a backend's workers every 100 ms, and PostgreSQL's log does not name a dead worker's leader.

## Fix

An unknown worker's death is blamed on the branches that run the statement which the log names. If it names none, it is blamed on the only statement that could have had a worker. Among several of those, nobody is blamed that time.

## Cost

A session that runs the same text at both crashes gets 57P02 too.

## Test

`TestStatementWhoseWorkerDiesAtOnceIsGivenUp`.

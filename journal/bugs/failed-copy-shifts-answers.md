# A COPY that failed at once shifted all later answers

Found by a model testing drivers.

## How it showed

With a shard down, libpq's `PQexecParams` of a `COPY` into a reference table got two ReadyForQuery. Each later query had the answer of the one before.

## Cause

libpq sends a Sync behind the Execute, and another behind the input. A `COPY` swallows the first by reading. This one failed after CopyInResponse and before its first read.

## Fix

A `COPY` that has asked for input reads the first piece, also if it has failed by then.

## Cost

The error waits for that piece.

## Test

`TestACopyThatFailsAtOnceAnswersOneSync` in `test/session`.

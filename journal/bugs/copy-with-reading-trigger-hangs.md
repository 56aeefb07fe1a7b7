# COPY into a table whose trigger reads never ended

Found by a model testing isolation, and again by one recording histories.

## How it showed

A `COPY FROM` of one row, as the first statement of its transaction, waited until it was cancelled. It had run on 388c4e5.

## Cause

Such a `COPY` needs a tick. When that came, the attempt sent and released the wave, and stayed busy. The session was woken only by steps that someone had listed: the attempt becoming free, rows, credit and some ends of calls. It slept with the input that the shard was waiting for.

## Fix

`Txn.unlock` wakes the session after every step, and the list is gone. Adding this one step to it was the smaller change. But by reading, a second was missing too: a step that begins to await a paused cursor, whose rows have all been signalled already.

## Cost

A wake-up for the tick and for each vote of a commit. It was not measured by itself.

## Test

`TestCopyIntoATableWhoseTriggerReads` in `test/session`. Before the fix its first `COPY`s ran into their timeout.

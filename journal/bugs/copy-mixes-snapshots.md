# One COPY stored two values of a STABLE default

**Still open in part:** at `READ COMMITTED` each shard and batch of a `COPY` has a snapshot of its own. That shows in a `STABLE` function that reads a table and is called in `WHERE`, in a check, in a default beside a volatile call, in the shard key's default, or in the default of a column that the input has or the role may not insert into.

Found by a model testing schema changes and COPY.

## How it showed

At `READ COMMITTED`, an import of 240,000 rows with `DEFAULT rate()` stored the first batches under one rate and the rest under the next. PostgreSQL gives a `STABLE` function the statement's snapshot.

## Cause

A `COPY` runs as a statement for each shard and batch. Those can share a snapshot at that level only by holding back others' commits, which lasts a second at most.

## Fix

A default uses no column, so one without a volatile call has the same value for all rows. It is computed once, and sent with each row, as the transaction's time is. For a reference table that is done at both levels, since a later batch would also see the rows of the earlier ones.

**What is left to try.** The last batch could ask each shard whether the tables that such functions read have changed since the first, and restart if so. That turns the wrong answer into 40001, which a `COPY` of over 16 MiB cannot hide.

## Cost

One more round trip, and shard 0 takes part in the commit.

## Test

`TestCopyGivesAllRowsOneValueOfAStableDefault` in `test/transactions`. `TestCopyFiltersAllRowsByOneState` shows what is open.

An [unfinished attempt](../variants/copy-watches-tables.patch) applies to 382a09b. The planner notes the tables that such functions read, each shard takes a timestamp before the `COPY`, and the transaction restarts if those tables have changed by its end. Its tests of one state passed once. But a volatile default then stored one rate where two were expected, and the cause was not found. The watch's claim is not `Proved`, so it probably counts every commit as a change.

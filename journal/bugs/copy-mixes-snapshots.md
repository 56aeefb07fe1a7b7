# One COPY saw several moments

Found by a model testing schema changes and COPY.

## How it showed

At `READ COMMITTED`, an import of 240,000 rows with `DEFAULT rate()` stored the first batches under one rate and the rest under the next. PostgreSQL gives a `STABLE` function the statement's snapshot. The same went for such a function in `WHERE`, a check or a trigger.

At either level a later batch also saw the rows of the earlier ones, and a row could not refer to one in a later batch.

## Cause

A `COPY` ran as a statement for each shard and batch, because a backend cannot compute keys and defaults while it copies. Statements share a snapshot at that level only by holding back others' commits, which lasts a second at most.

## Fix

Each party now takes its snapshot once (`execute/copysight.go`).

- The shards run one `COPY` each, and start it behind a common gate. A key that PostgreSQL must read is read outside the transaction meanwhile. If defaults must be computed, the rows are staged at the gateway until the input has ended.
- Shard 0's defaults come from one cursor over an endless series, which keeps its snapshot and computes only what is fetched.
- If both read tables, or the shards take turns, they are steps of one statement. That holds commits back, and restarts if the tables change later (`long-copy-restarts`, still open).

## What lost

**Computing a default once**, and sending it with each row, was the first fix. It covered only defaults without a volatile call, and caused [another bug](copy-stable-default-fails.md).

**[Watching the tables](../variants/copy-watches-tables.patch)**, and restarting if they had changed by the end, would fail every long `COPY` beside a busy table.

## Cost

Staged rows are written and read once more, count toward `--spill-size`, and are not loaded while the input comes. Their snapshot is taken at the end of the input, as a small `COPY`'s always was. The common gate takes a round trip.

## Test

`loading_test.go` in `test/transactions`, above all `TestCopyJudgesAllRowsByOneState` and `TestCopyOfSeveralBatchesIsOneStatement`.

# An upsert's triggers missed acknowledged rows

Found by a model testing what transactions see.

## How it showed

At READ COMMITTED, the trigger of a multi-row `INSERT ... ON CONFLICT DO NOTHING RETURNING` often found no row to update, though the insert of that row had been acknowledged.

## Cause

The executor made the parts of such an insert blind, since `ON CONFLICT` meets the latest rows whatever the snapshot. That is no reason for its triggers.

## Fix

The planner decides, [in one place](default-that-reads-a-table-has-no-snapshot.md), and excuses only the target.

## Cost

With a trigger that reads, the parts share one snapshot, and can get 40001 beside a writer of what it reads.

## Test

`TestUnseenReadsWaitForACommitThatMayBeAcknowledged` in `test/transactions`.

# COPY stored wrong values for a default with currval

Found by a model testing clients and connectors.

## How it showed

With `id serial, code text DEFAULT 'T-' || currval(...)`, every copied row got the last row's number.

## Cause

`INSERT` refuses `currval` of a sequence that every shard draws from. `COPY` [dropped the planner's finding](copy-default-reads-empty-plain-table.md), and with it the refusal.

## Fix

`COPY` refuses it too. `currval` of the shard key's sequence is computed on shard 0 with the key, and is right.

## Cost

None.

## Test

`TestCopyRunsCodeWhereItsRowsAre` in `test/sql`.

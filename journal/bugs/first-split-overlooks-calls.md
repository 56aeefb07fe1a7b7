# The first split overlooked statements that code calls for

Found by a model testing the operator's tools.

## How it showed

A trigger deleted a batch by `ctid`. The first split went ahead without `--force`, and from then on every insert that fired it got 0A000.

## Cause

The split asked whether each function could still run. One that calls always can, and its statements are planned only when it does.

## Fix

Each call with a fixed text is planned for one shard and for two, as tables' uses are. One whose parameters' types PostgreSQL cannot infer is checked only as far as planning goes without them.

## Cost

A longer review for schemas with much code.

## Test

`TestTheFirstSplitForeseesTheStatementsOfCalls` in `test/split`.

# A sample whose size read a plain table saw shard 0 alone

Found by a model testing clients and connectors.

## How it showed

`TABLESAMPLE BERNOULLI (percent())` at 100 percent counted only shard 0's rows.

## Cause

The sample stays with its table when that is gathered, and nothing checked where the functions in its arguments can run.

## Fix

One that needs shard 0 or a key's shard is refused.

## Cost

That refusal.

## Test

`test/sql/testdata/sizes_of_samples.sql`.

# Gathered rows were copied for each shard

Found by a model testing limits.

## How it showed

Four joins that each gathered 56 MB took a gateway of eight shards to 1.7 and to 3 GB.

## Cause

The rows are counted once, and go to every shard as a parameter. Each link copied the whole Request into its buffer.

## Fix

A link sends parameters of over 1 MiB from where they lie. Counting them once for each shard would have kept the bound too, by refusing joins that work.

## Cost

None.

## Test

`TestALargePartIsSentFromWhereItLies` in `internal/link`. It needs the new `Texts.Lend`, so it was not run before the fix.

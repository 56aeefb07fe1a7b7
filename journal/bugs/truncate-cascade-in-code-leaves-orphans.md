# `TRUNCATE ... CASCADE` in code emptied one shard

Found by a model testing keys across shards.

## How it showed

A procedure truncated a plain table with `CASCADE`. Its distributed child lost the rows on shard 0, and kept the others as orphans.

## Cause

The analysis of code ignored `CASCADE`, and followed only foreign keys with actions. So the procedure seemed to need shard 0 alone.

## Fix

Such a statement now counts as a write of every table that it reaches. If one is distributed, the code gets 0A000, as it does for naming that table. Running it would take DDL inside a call, which was not tried.

## Cost

That refusal.

## Test

`TestCodeCannotTruncateOneShardByCascade` in `test/globalkeys`.

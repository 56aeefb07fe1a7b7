# An upsert stored a row under a key that it had not claimed

Found by a model, through the [audit of claims](../audited-claims.md), in a script that had always given the right rows.

## How it showed

`INSERT ... ON CONFLICT DO NOTHING` proposes several rows that repeat a value of a global key. The first of them is skipped for its primary key, so the second is stored. A transaction that had looked for the second row, and found none, then had its snapshot moved past that commit, and saw its other writes. For the same reason a read of that row would not have waited for the commit, and `SERIALIZABLE` would have missed the conflict.

## Cause

A row that repeats a value is sent to meet the first, and was claimed under that one's shard key. The claim was widened only if some row met a stored one.

## Fix

It is widened whenever a row is sent under another key than its own.

## Cost

Such a statement counts as writing any key of the shards that it reaches, as one that meets a stored row does.

## Test

`TestSnapshotDoesNotPassARowThatWasStoredInAnothersPlace` in `test/transactions`.

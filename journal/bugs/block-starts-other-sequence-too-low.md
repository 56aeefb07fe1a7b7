# A block started another sequence among the old rows' numbers

Noted as a limit of [an earlier fix](block-restarts-sequence-among-old-rows.md), and reproduced by a model from that note.

## How it showed

A block added a serial to a distributed table of 30 rows, and ran `setval('other', nextval('d_n_seq'))`. PostgreSQL sets 31. Sluice set one more than shard 0's count of rows.

## Cause

Shard 0 runs the whole block before the others number their rows, so a value that the block draws lies below theirs.

## Fix

The other shards refuse to take numbers if the block has drawn from the series, and may call `setval` or has built a command with a start or bound for a sequence. The right value would take the other shards' count before the block runs, and [so a second run](../commands.md#filling-old-rows).

PostgreSQL counts no calls of internal functions, so `setval` is found in the code, as the effect `Resets`.

## Cost

That refusal, also where the two values are unrelated.

## Test

`TestABlockStartsNoOtherSequenceFromHalfASeries` in `test/schema`.

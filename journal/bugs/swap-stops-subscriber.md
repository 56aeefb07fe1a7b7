# Rows could swap unique values

Found by a model that tried what the manual admits, and by one testing the import.

**How it showed.** `UPDATE queue SET place = 3 - place` committed if its two rows were on different shards. A subscriber stopped, and an import's old server lost one row and doubled the other.

**Cause.** The entries went by a statement's net change. Rows that change shards all left before any arrived, so no index saw their swap either.

**Fix.** Each note has its row's turn on its shard. Package `handover` tries to merge the shards' sequences so that no value is taken before it is free, and the statement gets 23505 if it cannot. That is the condition under which the feed can order them. Moving rows get the same test for the keys that shards check. A value that a function stores and gives up again is now claimed and released, so it must be free and keeps other writers out.

**Rejected.** Looking only for cycles among rows: the feed keeps each shard's order, so it would still send some that fail. Pairing a release with the next claim, without the row's place: NULLs make false pairs.

**A slip.** The error first named the value that the lowest shard waited for, which could be a moved row's other key. It now names one in the cycle.

**Left.** [Overlapping ranges and rows that stay on their shards](overlapping-ranges-swap.md) came later. Actions are not tested, since they change children in no order of their parents'.

**Cost.** Values that change hands within one shard key now write their entries. A statement can replace about 4 million values. A moving row's old image is noted too. An upgrade replaces each key's triggers.

**Tests.** `global_key_swaps.sql`, `TestRowsAreStuckOnlyIfNoOrderServes` and `TestWebsOfKeys`.

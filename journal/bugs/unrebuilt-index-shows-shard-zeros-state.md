# An index that could not be rebuilt shows shard 0's state

Noted by the model that fixed [a failed rebuild](index-error-marks-all-damaged.md). It is open, and no fix was tried.

## How it shows

An upgrade, or a change of collation libraries, cannot rebuild an index on some shard, and marks it invalid there. If that is shard 0, `pg_dump` leaves the index out, as it does any invalid one. If it is another, `pg_index` calls it valid. The node's log names it, no query uses it there, and a unique one refuses writes.

## Cause

Clients read shard 0's catalog, and a node marks only its own. A gateway would have to spread the mark to all shards, and dumps would then lack the index in more cases.

## Test

`TestADumpHoldsAnIndexThatCouldNotBeRebuilt` in `test/upgrade`, marked as a known bug.

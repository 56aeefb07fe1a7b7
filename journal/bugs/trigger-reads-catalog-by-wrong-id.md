# A call took `TG_RELID` to a shard that has other ids

Found by a model testing stored code across shards.

**How it showed.** An audit trigger found no columns for rows off shard 0, and logged half of the changes. `TG_RELID::regclass::text` in an insert into a distributed table got 0A000.

**Cause.** The id was passed as a number.

**Fix.** The call passes the table's name. The gateway turns that into shard 0's id, unless the statement casts it to `regclass`.

**Test.** `TestATriggersTableIsKnownOnOtherShards` in `test/calls`.

**Cost and what is left.** An id that is first copied to a variable, or passed to another function, still travels as the shard's own number.

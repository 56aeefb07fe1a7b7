# A call took `TG_RELID` to a shard that has other ids

Found by a model testing stored code across shards.

**How it showed.** An audit trigger found no columns for rows off shard 0, and logged half of the changes. `TG_RELID::regclass::text` in an insert into a distributed table got 0A000.

**Cause.** The id was passed as a number.

**Fix.** The call passes the table's name. The gateway turns that into shard 0's id, unless the statement casts it to `regclass`.

**Test.** `TestATriggersTableIsKnownOnOtherShards` in `test/calls`.

**Copies.** That left an id which is first copied to a variable, or passed to another function, and one that a call has returned and the trigger casts to `regclass`. Translating by value cannot work, since one shard's id for a table is often another's for something else. So once ids pass between a trigger and its calls, its variables hold only shard 0's: what assigns `TG_RELID` to one, compares them, or finds an object by one is a call too (`catalog/ownid.go`). `TestIdsPassBetweenATriggerAndItsCalls` shows it.

**Cost and what is left.** Those further calls. Code that selects a catalog's column straight into a `regclass` variable must run on shard 0.

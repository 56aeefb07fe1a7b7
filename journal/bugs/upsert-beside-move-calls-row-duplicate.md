# An upsert called a moved row a duplicate

Found by a model testing keys across shards.

**How it showed.** An upsert waited for a row that then changed shards, and got 23505 from that row's other global key.

**Cause.** Only a duplicate in the key of `ON CONFLICT` counted as a race, and the other key was claimed first.

**Fix.** Once a statement stores a value for which it was sent to meet a row, a duplicate in any key is a restart. An upsert of several rows is refused for depending on itself only if two of them have one value, and else restarts too.

**Tests.** `TestAnUpsertRestartsForAnyKeyOfAMovedRow`.

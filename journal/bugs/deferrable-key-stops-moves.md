# A deferrable key kept rows from changing shards

Found by a model that compared releases.

**How it showed.** An update of the shard key gave a false 23505 or 23P01 while a `DEFERRABLE` global key was immediate.

**Cause.** Such a key makes its notes when its trigger fires, and the eviction's fires before the update's. So the old shard seemed to give the value up and take it again, and claimed it. The new shard then claimed it too.

**Fix.** `take_key_notes` makes such a pair only for a row that belongs on its shard.

**Rejected.** Dropping the pair altogether. It tells that two rows with one shard key have handed a value on.

**Test.** `moved_deferrable.sql` in `test/sql`.

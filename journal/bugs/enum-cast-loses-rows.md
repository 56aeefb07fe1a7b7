# A user's cast on an enum key lost rows

**Found by** a model testing splits, and by one trying faults that other systems' users have reported.

**How it showed.** With `CREATE CAST (an_enum AS text)`, a split deleted rows from both halves, and distributing a table put rows where their keys did not find them. With an implicit cast, the deletion never ended.

**Cause.** Gateways hash the label. Shards hashed `v::text`, which runs the user's cast. Each half deleted whatever did not hash to itself, so a row that hashed to a third shard went from both.

**Fix.** Shards take the label from the type's output function, through `sluice.enum_label`. The guards on rows that triggers write, the filter of scans, `COPY` with a default key, and the check of an `UPDATE` of the key had the same fault. And the parent now deletes the child's range while the child deletes all else, so a row with a wrong hash, or one that an earlier release misplaced, stays on one half.

**Cost.** None. A user's own call of `sluice.shard_of` with an enum that has an implicit cast to text is still ambiguous.

**Test.** `TestAnEnumIsHashedByItsLabelWhateverItsCasts` in `test/split`, which failed first with both kinds of cast.

# Ranges that were handed on stopped a subscriber

**Found by** a model comparing Sluice with PostgreSQL.

**How it showed.** One `UPDATE` moved each booking into the time that another had left, on another shard. The subscriber got a booking before its time was free.

**Cause.** The order across shards went by hashes of columns, which say nothing of overlaps or of an expression's value. NULL counted as a value too, so two rows could seem to wait for each other.

**Fix.** A change has a claim for each key: its ranges, and a hash of the parts that must be equal. The trigger's condition computes the index's expressions and predicate for that. The merge searches the ranges that each shard has yet to free.

**Rejected.** Hashing only the columns under `=`: every such change would wait for every other.

**Cost.** A published row takes some 40 bytes more for each range. The merge knows the first 8 MB of what a statement frees on a shard, which is about 200,000 ranges.

**Tests.** `TestARangeIsHandedOnUnderAnExclusionConstraint` and `TestValuesAreHandedOnUnderOtherKeys` in `test/feed`, and `TestAClaimIsBarredByExactlyThoseThatOverlapIt`.

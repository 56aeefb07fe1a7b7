# Three faults of MERGE off the shard key

Found by a model testing writes across shards, and by one trying what other systems' users have reported.

**How it showed.** For `NOT MATCHED BY SOURCE` it returned a row of NULLs as its source. `VALUES (s.*)` got 42601, and `RETURNING old.x` a refusal that blamed the source.

**Cause.** PostgreSQL pulled up the lateral subquery that stands for the source, and built its whole row above the outer join. The star counted as one value. `old` was taken for a name that might be anybody's.

**Fix.** That subquery is fenced, the star is spelled out before defaults are added, and `OLD` and `NEW` do not count against the source.

**Cost.** None.

**Test.** `TestMergeOffTheKeyReturnsWholeRows`, from PostgreSQL 17 on, and `merge_by_matches.sql`.

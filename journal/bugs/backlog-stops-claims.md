# A backlog stopped a queue for good

Found by a model running job queues, and by one trying what other systems' users have reported.

**How it showed.** A claim with `LIMIT least(n, 5)`, with a locking subquery, or after another claim worked while few jobs waited. From the first backlog on it always got 0A000.

**Cause.** Listing rows and then locking them took a constant limit, and earlier steps that could all run again. Anything else let each shard lock for itself, and was refused at run time if that came to too many rows.

**Fix.** A `JoinLock` now keeps the rows of the earlier steps that lock, write or vary, and repeats only those that read. A computed limit and a locking subquery become such steps. What still cannot be listed is refused when planning, unless it has one shard key or a unique key names its row.

I left `Claim` as a statement's first stage. Teaching it the same would spare rival workers some round trips, for a second copy of this logic.

**Cost.** Among 60,000 jobs on three shards of a crowded machine, a claim of two takes 10 ms with a computed limit, and 4 to 8 with a constant one.

**Test.** `TestJoinsLockTheRowsThatPostgreSQLDoes` and `TestLocksThatCouldReachTooFarAreRefused`.
